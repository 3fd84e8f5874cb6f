# S19: `order` said that an order rested, and then cancelled it by logging out

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

For a session with cancel-on-disconnect the command printed `rests in the book`, and the account had no open order.

## Cause

The command reported what it had seen before its own logout.

## Fix

If the order is still open, the command logs in once more and reads on from its last response. So it shows the cancellation.

## Test

`VenueCommandsTest.anOrderThatItsOwnLogoutCancelsIsNotSaidToRest`, seen to fail first. The reproduction says "gone".

## Cost

A second login for each resting order from the command line.
