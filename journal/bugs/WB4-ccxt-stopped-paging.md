# WB4: ccxt stopped paging through ended orders

Status: fixed.

Found by: the outside test of the web API. `fetchCanceledOrders` with a time and `paginate` gave 49 of 120 orders.

## Cause

`order/history` selects by when an order ended, and ccxt then drops those that were placed before its time. It keeps the cursor on a page's first row, and stops if it has dropped that row or the whole page.

## Fix

If a `startTime` leaves at least a full page, the orders that were placed before it come after all others. A shorter list keeps its order. These were considered and not built:

- Selecting by the time of placing would hide orders from programs that poll for what has ended.
- A cursor on every row fails when a whole page is of older orders, as after a mass cancel.
- Growing a page until it has a newer order has no bound.

The limit of 5 s on a search now also covers reading the page's orders.

## Test

`pagingFindsEveryOrderSinceATime` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.

## Cost

Such a list is not strictly newest first. Its first page is read twice, and its last searches the range again, which a very long range may not manage in 5 s.
