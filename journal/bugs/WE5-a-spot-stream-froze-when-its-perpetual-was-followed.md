# WE5: A spot stream froze when somebody followed its perpetual

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

A client followed `orderbook.50.SOLUSD` on spot. Another subscribed to the same name as a perpetual. The first then got nothing more, although its connection stayed open.

## Cause

A thread kept its topics by name alone, and a perpetual may be named without `-PERP`. The second topic took the place of the first.

## Fix

Topics are kept by category and name. A topic that fails for any reason now closes its subscribers, where an unexpected exception used to leave them waiting.

## Test

`itsSubscribersDoNotDisplaceThoseOfTheSpotBook` in `testing/ccxt/bybit.test.js`.

## Cost

None.
