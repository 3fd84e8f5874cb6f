# WH2: A sound stop on spot was rejected, because its direction was guessed

Status: fixed.

Found by: a lead from the outside tests of the web API and the history.

## How it showed

The last trade was at 10 and the mark at 10.20. A stop at 10.10 by `MarkPrice` got `WouldTrigger`. ccxt cannot state a direction on spot.

## Cause

The server always went by the last trade that it had seen, and by the reference price if it had seen none.

## Fix

The venue decides. If it rejects the guess with `WouldTrigger`, the server sends the stop in the other direction.

## Test

`aSpotStopGoesByThePriceThatTriggersIt` in `testing/ccxt/requests.test.js`, which failed before.

## Cost

A wrong guess takes two requests. A cancel that is sent before the stop has been answered can come between them, and gets 110001.
