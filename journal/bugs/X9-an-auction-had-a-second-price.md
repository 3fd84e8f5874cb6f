# X9: An auction traded at a second price

Status: fixed.

Found by: the work on frozen books ([journal 500](../500-a-frozen-book.md)).

## How it showed

When the limit on open interest or a switch of rules cancelled a counted order, what remained crossed traded at another price.

## Cause

The uncrossing then counted again.

## Fix

From cluster version 5, it counts again only if nothing has executed yet. Otherwise it cancels the orders that have lost their counterparties, until the book is no longer crossed.

## Test

`AuctionsTest.theLimitOnOpenInterestBringsNoSecondPrice`.

## Cost

Those orders are cancelled with `Unfilled` instead of trading.
