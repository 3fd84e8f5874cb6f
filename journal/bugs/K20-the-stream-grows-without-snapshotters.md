# K20: The stream grew until the disk was full while no snapshotter ran

Status: fixed.

## How it showed

By reading. In the compact layout the snapshotters are the two risk replicas.

## Cause

Only snapshotters made snapshots and released history.

## Fix

When no snapshotter has answered for five minutes and the stream is over half of `retain_mb`, the matching replicas save, copy and release by the same rule of two copies. They go by size alone. A cluster file that names no snapshotter still keeps all history.

## Test

`LostDisksTest.theStreamKeepsToItsSizeWhileNoSnapshotterRuns`, which failed for every seed before.

## Cost

A witness stops for each such snapshot. The output of history that is dropped meanwhile is never archived, so a client that has not fetched it while it was in memory is told that it is gone. The alternative was a full disk under every sequencer.
