# CY1: A stop-loss that is not reduce-only was cancelled with other plain orders

Status: fixed.

Found by: a review of the fixes of [RE1](RE1-a-take-profit-got-a-stop-loss-cancelled.md) and [CO5](CO5-a-take-profit-blocked-a-stop-loss.md). It was shown in the core's scenarios, and not on real processes.

## How it showed

A long position of 10 had a plain offer of 1, and a released stop-limit of 5 that was not reduce-only. A reduce-only stop of 5 cancelled both, which left half of the position without an order to close it.

## Cause

Making way took every order on that side that was not reduce-only.

## Fix

Version 5 first takes those that are not released stop-losses, and the rest only if that was not enough. Such a stop-loss still went before a reduce-only order to take profit, and if one of them had to go, all did.

From version 6, plain and reduce-only orders have one ranking, and only the excess is taken ([journal 881](../881-one-ranking-of-the-orders-that-make-way.md)).

## Test

`StopsTest.aStopLossThatIsNotReduceOnlyStaysIfItFits` failed without the first fix. `itAlsoOutlastsAReduceOnlyOrderToTakeProfit` and `MakingWayTest` failed without the second.

## Cost

An order can now shrink without its owner's asking.
