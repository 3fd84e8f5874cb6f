# PU5: An enlarged order outgrew its stop-loss

Status: fixed from cluster version 7.

Found by: a tester who traded through ccxt, on real processes.

## How it showed

A bid for 1 with stops for 1 was raised to 5. The stop-loss sold 1, and left 4 with no stop.

## Cause

A replace checked only the parent's price against its stops.

## Fix

It is rejected if it would take the order above any of its stops. Stops that follow would be kinder, but every front end and the history would have to report a replace that nobody asked for. Lowering an order still leaves its stops as they are.

## Cost

A program must raise the stops first.

## Test

`StopLossTest.anOrderCannotOutgrowItsStop`.
