# LN2: A released stop ended in another list than the one that had shown it

Status: fixed.

Found by: a reading of the web server.

## How it showed

With `orderFilter=Order`, `order/realtime` listed a stop once it had been released. When that order ended, `order/history` with the same filter did not have it.

## Cause

The core's list goes by whether an order waits, and the history's went by whether it had been placed with a trigger.

## Fix

The history lists a triggered stop under both filters. Taking it out of `StopOrder` would have left ccxt's `fetchClosedOrders` with no filled stop to show.

## Test

`aReleasedStopEndsInEachListThatHasShownIt` in `testing/ccxt/reads.test.js`.

## Cost

A program that joins the two lists must drop the second copy by its `orderId`. With the filter `Order`, the database looks up each stop once more.
