# BB2: `migrate --undo` passed over directories that had moved, and reported success

Status: fixed.

Found by: the outside test of the mends to the operator's tools.

## How it showed

After the directories were moved, the undo switched no node back, and replaced the cluster file.

## Cause

The mend of [UP2](UP2-an-added-node-blocked-the-undo.md) took the paths from the old cluster file, and a missing directory passes every check.

## Fix

The undo is refused while the two files give one node different directories, and says to correct the old one.

## Test

`MigrationFaultsTest.goingBackIsRefusedIfTheOldClusterFileWouldMissADirectoryThatHasMoved`, which failed without the fix.

## Cost

None.
