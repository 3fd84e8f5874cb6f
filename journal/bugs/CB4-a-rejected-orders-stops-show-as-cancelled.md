# CB4: A rejected order's stops show as cancelled

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it shows

A web order with a stop-loss is rejected, or is the copy of one that was accepted. The stream and `order/history` then have a `StopLoss` that is `Cancelled` with `ParentEnded`, under an ID of its own. It was never armed, and the position's real stop is untouched.

## Cause

Stops go to the venue before their order, as orders of their own. No response says whether an order ever claimed them.

## Fix

The stream holds such an acceptance back until its session's next order is accepted, and drops it if it is cancelled first.

The history keeps the rows, and its search for ended orders passes over them. A stop that ended with `ParentEnded` is shown only if its session's next requests were accepted by then, up to an order that is not reduce-only. The test is in the search itself, since ccxt stops paging at an empty page.

## Cost

Up to four look-ups by index for each such stop on a page.

## Test

`theStopsOfARejectedOrderAreNeverShown` in `testing/ccxt/requests.test.js`.
