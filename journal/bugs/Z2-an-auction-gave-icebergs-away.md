# Z2: An auction's updates gave icebergs away

Status: fixed.

Found by: comparing the promises with the manual.

## How it showed

An iceberg for 500 that showed 10 faced an ask for 30. The feed said that 30 would trade, with an imbalance of 470.

## Cause

Every count took each order's whole open quantity.

## Fix

From cluster version 5, an indicative count takes only what orders show, so it follows from the public book. The closing count takes everything. Its volume then trades, and its imbalance leaves out what is hidden.

## Test

`AuctionsTest.noUpdateGivesAnIcebergsReserveAwayBeforeItTrades`.

## Cost

With icebergs in it, an auction can end at another price and volume than it had indicated.
