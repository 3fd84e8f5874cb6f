# P4: A fenced replica took its own earlier life for a twin, and paged an operator

Status: fixed.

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
