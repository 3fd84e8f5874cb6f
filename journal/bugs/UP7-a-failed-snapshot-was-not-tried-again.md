# UP7: `snapshot` hung when one of the two snapshotters could not write

Status: fixed.

Found by: the outside test of upgrades, at 24bad843.

## How it showed

One snapshotter's directory became read-only. When it took the turn for an operator's snapshot, the command waited on, and named no failure.

## Cause

Snapshotters that also serve a role leave each marker to whoever asked for it, and the command asked only once.

## Fix

A snapshotter shows its last failure as `snapshot_failed_at`. The command, and so `upgrade`, then asks another, and names the one that failed while it waits.
It also asks again when a snapshotter stops answering (`SnapshotRequest`). At first it did not, and waited for the next periodic snapshot if the writer died.

## Test

`FailedSnapshotTest`.

## Cost

None.
