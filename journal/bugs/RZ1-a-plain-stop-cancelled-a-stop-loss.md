# RZ1: A stop that was not reduce-only cancelled a stop-loss that was

Status: fixed.

Found by: the outside test of the core and its record, twice on real processes.

## How it showed

A long position of 1,000 had two stop-limits of 500 and a plain offer of 10. The first stop was released in a gap, and rested. The release of the second cancelled it with `ReduceOnly`, which left about half of the position without an order. Without the offer of 10, or with both stops reduce-only, it stayed.

## Cause

If the first stop is the plain one, this is [CY1](CY1-a-plain-stop-loss-went-with-other-plain-orders.md). If the second is, it enters as any plain order does, and `Cancels.trim` cancels the reduce-only 500 for an excess of 10.

## Fix

From cluster version 6, plain and reduce-only orders have one ranking, in which stop-losses come last, and only the excess is taken ([journal 881](../881-one-ranking-of-the-orders-that-make-way.md)). The offer of 10 goes, and both stops stay.

## Test

`MakingWayTest.twoStopLossesThatFitOutlastAnOfferWhicheverIsReduceOnly` failed without the fix.

## Cost

A plain order can be cancelled or reduced to spare a stop-loss. If the account has 100 orders or more, only a stop or a close does that.
