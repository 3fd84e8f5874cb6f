# WB14: An amount of dollars bought that many coins

Status: fixed.

Found by: the outside test of the web API. A market buy of a perpetual with `marketUnit` `quoteCoin` and `qty` 20 bought 20 ETH.

## Cause

Each path had a list of allowed fields, but some were read only for some orders. So were `price`, `triggerBy`, `triggerDirection` and `orderFilter`.

## Fix

The lists are gone, and a field that no code has read is refused ([730](../730-web-parameters-and-outcomes.md)).

## Test

`noFieldOfAnOrderIsIgnored` in `testing/ccxt/requests.test.js`, which `WebAnswersTest` runs.
