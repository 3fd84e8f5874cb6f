# MN2: An attached stop fired on a price from before it was sent

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

A wick to 94 had triggered thousands of stops. With the mark back at 100, a trader bought with a stop-loss at 95, which was released at once and sold at 93.

## Cause

A queue keeps one extreme for orders of every age, and an armed stop joined it unchecked.

## Fix

Before a stop joins a queue whose extreme would reach it, the triggered orders are fixed and the extreme begins afresh. An ordinary stop is no longer rejected for such a price either. [Journal 1622](../1622-stops-that-outlast-a-record.md).

## Cost

That record visits each triggered stop of the queue once.

## Test

`StopPricesTest.anAttachedStopIgnoresAWickFromBeforeItWasArmed` and `aNewStopWaitsForAPriceOfItsOwnAndGetsItWhileOthersAreReleased`.
