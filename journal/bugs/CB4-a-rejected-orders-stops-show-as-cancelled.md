# CB4: A rejected order's stops show as cancelled

Status: open. No fix has been built.

Found by: an outside test of the clients, at f7269d1f2.

## How it shows

A web order with a stop-loss is rejected, or is the copy of one that was accepted. The stream and `order/history` then have a `StopLoss` that is `Cancelled` with `ParentEnded`, under an ID of its own. It was never armed, and the position's real stop is untouched.

## Cause

Stops go to the venue before their order, as orders of their own. No response says whether an order ever claimed them.

## Options

The stream could hold such an acceptance back until the session's next outcome. The history can tell too: a stop was claimed exactly if one of its session's next four requests was accepted as an order that is not reduce-only, no later than the stop's cancel.
But leaving rows out after a page has been chosen can make it empty, and ccxt then stops paging. So the test must go into the search for ended orders, in both layouts.
