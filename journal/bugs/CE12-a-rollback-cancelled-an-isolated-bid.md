# CE12: A rollback cancelled an isolated bid

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A bid from before the mark rose to 2.1 times its price was healthy under version 7, and was cancelled by a liquidation on going back to 6.

## Cause

It is the reverse of [CE10](CE10-activating-version-7-cancelled-an-isolated-sell.md).

## Fix

On the way back, a pool that is no longer healthy takes what its orders lack from its cross pool.

## Cost

If the cross pool has nothing free, such an order is still cancelled.

## Test

`IntoVersionSevenTest.norAnOldIsolatedBidByTheWayBack`.
