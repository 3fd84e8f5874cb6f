# VW4: After a web server's restart, a sound stop on spot was rejected

Status: fixed.

Found by: the outside test of the views of orders and markets.

## How it showed

The last trade was at 100 and the index at 102. A stop at 101 got `WouldTrigger`.

## Cause

It is [WH2](WH2-a-spot-stops-direction-was-guessed.md).

## Fix

That of WH2.

## Test

`aSpotStopGoesByThePriceThatTriggersIt` in `testing/ccxt/requests.test.js`.

## Cost

That of WH2.
