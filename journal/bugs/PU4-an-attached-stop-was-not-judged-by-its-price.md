# PU4: An attached stop was not judged by its own price

Status: fixed from cluster version 7.

Found by: a tester who traded through ccxt, on real processes.

## How it showed

With the mark at 100 and trades at 99.50, a market buy with a stop-loss by the last trade at 99.70 was sold again at once. One with a take-profit at 99.90 was rejected.

## Cause

A market order's price was taken to be the mark, whatever the stop's source.

## Fix

An order that trades at once is judged by the mark for a stop by the mark, and by the best opposite price for one by the last trade. An order that sweeps several prices can still reach its own take-profit.

## Cost

None.

## Test

`StopPricesTest.anOrderThatTradesAtOnceIsJudgedByThePriceThatItsStopNames`.
