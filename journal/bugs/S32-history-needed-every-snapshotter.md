# S32: The tools of history failed while one snapshotter was down

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With one snapshotter killed, `replay --outputs`, `rehearse` and `hashes --replay` each died with a stack trace. The last exited with 1, which means that hashes differ.

## Cause

`Past` asked every snapshotter for its snapshots, and let any failure through.

## Fix

A snapshotter that does not answer is passed over. If the replay cannot be made, `hashes` says that the answer is not known, and exits with 3.

## Test

`LookingBackTest.historyIsReadWhileASnapshotterIsDown`, which was seen to fail first.

## Cost

None.

## Review

A test of this fix found that one damaged snapshot, or no live replica, still made `hashes` exit with 1, and that it waited two minutes for a paused replica. A snapshot that cannot be loaded is now passed over for the next,
and a replica that gave no status is not asked. `orWhileItsSnapshotsAreDamaged` and `hashesDoesNotWaitForAPausedReplica` were seen to fail first.
