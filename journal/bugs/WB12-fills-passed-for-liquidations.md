# WB12: Fills passed for liquidations and for funding

Status: fixed.

Found by: the outside test of the web API. ccxt showed an ordinary trade in `fetchMyLiquidations`, and its fee in `fetchFundingHistory`.

## Cause

Reads ignored every parameter that they did not know, here `execType`.

## Fix

A parameter that no code has read is refused ([730](../730-web-parameters-and-outcomes.md)). `execType` may only be `Trade`, and still gives liquidations, since `fetchMyTrades` sends it unasked and a program must not miss a fill.

## Test

`noParameterOfAReadIsIgnored` in `testing/ccxt/requests.test.js`, which `WebAnswersTest` runs.
