# WB13: Open orders vanished from ccxt

Status: fixed.

Found by: the outside test of the web API. Without the history, `fetchOpenOrders` with a time gave none of five orders.

## Cause

The core keeps no time of an order, and ccxt drops an order without one. An order that another server had placed in the last second lacked it too.

## Fix

Such an order now has `createdAt`, on which ccxt falls back. It is the time of the first answer in which this server saw the order or a later one, so the order was placed no later. Streams do the same.
The server never sees ccxt's time, so it could refuse only by refusing all open orders, which must be served without the history. Keeping the time in the core would cost eight bytes an order and a new format.

## Test

`openOrdersSinceATimeNeedNoHistory` in `testing/ccxt/outages.test.js`, which `WebAnswersTest` runs.

## Cost

While the history lacks an order, ccxt's timestamp of it can be too late.
