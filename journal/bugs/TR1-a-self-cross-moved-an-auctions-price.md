# TR1: An account's own bid and ask moved an auction's price

Status: fixed.

Found by: the second outside check of the record.

## How it showed

One lot on each side moved the price of 100,000 lots by 9%. The two then cancelled each other, with no fill and no fee.

## Cause

Both were counted, and they were found to be one account's only when they met.

## Fix

From cluster version 5, an order's self-trade rule is applied when it enters an auction. Finding such pairs during the count would have needed state for each account and book, and another count after each pair.

Where many prices would trade as much, one small order can still decide among them. It then stays on the book, or trades.

## Test

`AuctionsTest.anAccountsBidAndAskCannotMoveThePriceAndThenCancelEachOther`.

## Cost

A crossing order in an auction may search its account's orders on that book, and pays allowance for that. Beyond 10,000 of them it is cancelled.
