# P4: A fenced replica took its own earlier life for a twin, and paged an operator

Status: fixed.

Found by: the outsider, at c2afe8e.

## How it showed

A replica that was restarted and then fenced logged `twin`.

## Cause

One `TwinWatch` lived as long as the process, and a replay met the earlier incarnation's announcements again.

## Fix

Each core has a watch of its own.

## Test

`ReplicaReturnTest.aReplicaThatRebuildsDoesNotTakeItsEarlierLifeForATwin`.

## Cost

None.

## Review

The test's replay had been sped up twentyfold, because one seed never caught up. The fault was in the simulation's `PacedTail`, which charged for records that the core gave back and for oversleeping, and so ran far below its stated pace.
That is mended, and the test has its first pace again.
