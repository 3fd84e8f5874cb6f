# KR3: A small order near the market got one stop-loss cancelled by another

Status: fixed.

Found by: the outside test of the mended rules, at 67b4c7bc.

## How it showed

A long position of 1,000 had two stop-limits of 500. The first had been released and was resting, and the trader offered 10 more, reduce-only and nearer to the market. The second stop cancelled the first and kept the 10, so 490 had no order.

## Cause

The fix of [VW3](VW3-one-stop-loss-still-cancelled-another.md) chose the orders to cancel by price alone.

## Fix

From cluster version 5, a stop displaces released stops only after all other reduce-only orders. The core already marked them for FIX, so there is no new state.

## Test

`StopsTest.aNearerOrderGoesBeforeAnotherStopLoss`.

## Cost

Version 4 keeps no such mark, so a stop that was already resting when version 5 was activated counts as an ordinary order. [RE1](RE1-a-take-profit-got-a-stop-loss-cancelled.md) has what this fix left.
