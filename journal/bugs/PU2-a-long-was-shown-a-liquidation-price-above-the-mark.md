# PU2: A long was shown a liquidation price above the mark

Status: fixed.

Found by: an outside test as a new user, at f7269d1f2.

## How it showed

A long of 1 at 100, with 39 more bid, had a `liqPrice` of 300.

## Cause

It was the mark at which the orders would be cancelled, and not that at which the position would be closed.

## Fix

It counts the positions alone, and in the cross pool gives back what the orders hold.

## Test

`openOrdersDoNotMoveALiquidationPrice` in `testing/ccxt/figures.test.js`.

## Cost

Before cluster version 7, an isolated pool's equity includes its orders' margin, so the price is too far off while they are open.
