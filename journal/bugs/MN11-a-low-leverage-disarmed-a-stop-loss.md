# MN11: A low leverage disarmed a stop-loss

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

An account with a leverage of 2 and 48% of equity missed a bid 0.6% away, and was liquidated later.

## Cause

Any loss put it below its chosen initial margin, where a close could spend only the maintenance margin that it freed.

## Fix

Closes go by the listed rates. [Journal 1620](../1620-what-a-close-may-spend.md).

## Cost

A close that the estimate of margin does not pass visits the account's positions.

## Test

`StopLossTest.aLowLeverageDoesNotNarrowIt`.
