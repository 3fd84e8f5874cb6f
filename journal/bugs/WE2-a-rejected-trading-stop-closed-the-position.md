# WE2: A rejected `trading-stop` closed the position

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

A trader asked for a take-profit near the price, and a stop-loss that the venue rejected. The answer was that rejection, but the take-profit had triggered and sold the position.

## Cause

The stops were separate live orders, and the accepted one was cancelled a round trip later. `UnknownOrder` then passed for a successful cancel.

## Fix

From cluster version 7, all stops but the last wait unarmed, and the last one claims them for the position in its own record. [Journal 1660](../1660-rejections-that-hold.md) has the other designs.
Under an earlier version the server still places them singly. If it cannot then cancel one whole, it answers that the outcome is not known, and why.
The stops' deadlines now count from the request's arrival, and no longer from each step.

## Test

`AttachedStopsTest.noneOfAPositionsStopsCanTriggerBeforeTheLastHasBeenJudged` and the three after it, and `aPositionsStopsAreReplacedAndOneTrails` in `testing/ccxt/leverage.test.js`.

## Cost

Under version 6, a request with several stops takes one more round trip, and leaves its first try in the history as cancelled.
