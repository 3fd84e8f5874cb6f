# TC9: A liquidation's order stayed open in a trader's FIX reports

Status: fixed.

Found by: the second outside test of the clients.

## How it showed

A liquidation closed a part of a position. Its fills had OrdStatus 1 and a LeavesQty, and no report ever ended the order.

## Cause

The venue's order is for the whole position, and its end has no response.

## Fix

From cluster version 5, its remainder is reported as cancelled, with `Unfilled`.

## Test

`FixRequestsTest.aLiquidationThatClosesOnlyAPartEndsItsOrder`.
