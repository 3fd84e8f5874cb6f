# CC2: `recover` overlooked the history

Status: fixed.

Found by: a test of recoveries on real processes.

## How it showed

The plan said that nothing was lost, while a history that answered had written a later deposit.

## Cause

The planner counted only `certified`, which a history does not report.

## Fix

It counts a history's `sequence` too.

## Test

`PlannerTest.whatOnlyTheHistoryHasSeenIsNamedAsLost`.

## Cost

A history that was never rewound after an earlier loss can make a plan name records that were given up before.
