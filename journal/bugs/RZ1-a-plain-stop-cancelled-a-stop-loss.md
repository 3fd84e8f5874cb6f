# RZ1: A stop that was not reduce-only cancelled a stop-loss that was

Status: open.

Found by: the outside test of the core and its record, twice on real processes.

## How it showed

A long position of 1,000 had two stop-limits of 500 and a plain offer of 10. The first stop was released in a gap, and rested. The release of the second cancelled it with `ReduceOnly`, which left about half of the position without an order. Without the offer of 10, or with both stops reduce-only, it stayed.

## Cause

If the first stop is the plain one, this is [CY1](CY1-a-plain-stop-loss-went-with-other-plain-orders.md). If the second is, it enters as any plain order does, and `Cancels.trim` cancels the reduce-only 500 for an excess of 10.

## Fix

None has been tried. The detailed rules give this result, so a fix needs a new cluster version, in which plain and reduce-only orders have one ranking.
The manual said that stop-losses which together fit a position never cancel each other. Since CY1 it says that only of reduce-only ones, which is no fix.

## Test

`StopsTest.norDoesItsReleaseCancelOneThatFits` is expected to fail.
