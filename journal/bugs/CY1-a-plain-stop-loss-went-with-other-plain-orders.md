# CY1: A stop-loss that is not reduce-only was cancelled with other plain orders

Status: partly fixed. Such a stop-loss still goes before a reduce-only order to take profit does, and if one of them must go, all do.

Found by: a review of the fixes of [RE1](RE1-a-take-profit-got-a-stop-loss-cancelled.md) and [CO5](CO5-a-take-profit-blocked-a-stop-loss.md). It was shown in the core's scenarios, and not on real processes.

## How it showed

A long position of 10 had a plain offer of 1, and a released stop-limit of 5 that was not reduce-only. A reduce-only stop of 5 cancelled both, which left half of the position without an order to close it.

## Cause

Making way took every order on that side that was not reduce-only.

## Fix

It first takes those that are not released stop-losses, and takes the rest only if that was not enough. An immediate close makes way in the same two steps.

To mend the rest, plain and reduce-only orders need one ranking. That has not been tried.

## Test

`StopsTest.aStopLossThatIsNotReduceOnlyStaysIfItFits` failed without the fix. `itAlsoOutlastsAReduceOnlyOrderToTakeProfit` is expected to fail.

## Cost

If the first step is not enough, the account's orders on that book are looked at twice.
