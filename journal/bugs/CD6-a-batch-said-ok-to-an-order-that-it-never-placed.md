# CD6: A batch answered 0 for an order that it never placed

Status: fixed.

Found by: an outside test of the fixes, at 680c42423.

## How it showed

A batch had a stop-loss for 9 under the ID of an earlier market order for 1. It got the code 0, and there was no stop.

## Cause

The fix of WE7 passed over the terms that the venue may have changed or forgotten: the quantity of a reduce-only order, and the trigger of an order that does not wait.

## Fix

A duplicate gets 0 only if the order is seen to have the request's terms. What cannot be compared gets 110072, which is true in either case.

## Test

`aResentBatchCallsNoAcceptedOrderRejected` in `testing/ccxt/bots.test.js`.

## Cost

A true copy whose order no longer shows its terms now needs [the history](WE7-ccxt-called-a-resent-batchs-live-orders-rejected.md).
