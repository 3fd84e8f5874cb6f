# PU1: An order that never traded lifted an isolated position's cap

Status: fixed from cluster version 7.

Found by: a tester who traded through ccxt, on real processes.

## How it showed

A long with a margin of 100 and a far bid was not liquidated in a fall of 40%, and lost 400.

## Cause

The pool had one margin for the position and its orders.

## Fix

They are kept apart, and the position is judged by its own. [Journal 1621](../1621-a-positions-own-margin.md).

## Cost

Such a position is now liquidated where one without orders would be.

## Test

`OwnMarginTest.anOrderThatNeverTradesPaysNothingOfItsLoss` and `anOrdersMarginComesBackWholeAfterAFall`.
