# CM15: A draft that could not be deleted halted its replica

Status: fixed.

Found by: a rare failure of `FailedSnapshotTest`.

## How it showed

A snapshotter's directory became unusable while it held a draft. It halted, and its other roles with it, where it should only have failed to save.

## Cause

Drafts are deleted by tasks of their own, and any such task that throws halts the node.

## Fix

Such a draft is left for the next start.

## Test

`SnapshotWriterTest.aDraftThatCannotBeDeletedHaltsNothing`.

## Cost

None.
