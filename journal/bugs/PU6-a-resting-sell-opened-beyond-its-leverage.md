# PU6: A resting sell opened beyond its chosen leverage

Status: fixed from cluster version 7.

Found by: a tester who traded through ccxt, on real processes.

## How it showed

An isolated sell at 150, placed at a mark of 100 with a leverage of 10, opened at a leverage of 15.

## Cause

Open orders were valued at the mark.

## Fix

An isolated order is valued at its reserved mark if that is higher. [Journal 1621](../1621-a-positions-own-margin.md).

## Cost

A far sell takes more margin.

## Test

`OwnMarginTest.aSellThatRestsAboveTheMarkOpensWithTheMarginOfItsPrice`.
