# CG5: The next order of a batch passed for a stop's parent

Status: fixed. It was in no release.

Found by: a tester of the fix of [CB4](CB4-a-rejected-orders-stops-show-as-cancelled.md), on real processes.

## How it showed

A batch had an order with stops that was rejected, and then a plain one. `order/history` showed the stops as cancelled.

## Cause

The search took any of the next four requests for the parent, if it was accepted no later than the stop's cancel. The records of one block have one time.

## Fix

It stops at the first request that was not accepted as an order.

## Test

`theStopsOfARejectedOrderAreNeverShown` in `testing/ccxt/requests.test.js` has such a batch.

## Cost

None.
