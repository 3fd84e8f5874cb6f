# S29: `set-index` said that the venue had taken one price, while the index moved to another

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With the index at 60,000, a price of 66,000 was refused as suspect. `set-index` with 70,000 then succeeded and named 70,000. The mark was 66,000, and the book still took only closing orders.

## Cause

Two prices confirm a jump only as far as the nearer, and the outcome is `Done`. The command printed its own argument for any `Done`.

## Fix

It asks a risk replica that has reached the price's number, and prints the index. If that is not trusted, it fails and says to send the price again.

## Test

`VenueCommandsTest.aPriceThatConfirmsOnlyPartOfAJumpIsNotCalledTheIndex`, which was seen to fail first.

## Cost

One more query. The command's words have changed.
