# CE10: Activating version 7 cancelled an isolated sell

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A healthy isolated sell at 2.1 times the mark was cancelled by a liquidation when version 7 became active, although no price had moved.

## Cause

Version 6 reserved for the order at the mark, and version 7 values it at its own price.

## Fix

At the switch, each isolated pool takes what its orders now lack from its cross pool. [Journal 1621](../1621-a-positions-own-margin.md).

## Cost

If the cross pool has nothing free, such an order is still cancelled.

## Test

`IntoVersionSevenTest.aFarIsolatedSellIsNotCancelledByTheSwitch`.
