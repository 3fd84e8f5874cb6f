# R18: Snapshotters that were restarted during a long replay lost output that the stream had held

Status: fixed.

Found by: a model's review of the fix for K20.

## How it showed

In an attack on K20's fix, in simulation. Both snapshotters had been away, and the disks had room. They came back, and one or both were restarted before the end of their replay. The output of that time was then in neither archive.

## Cause

What a replay makes counts as archived only once it is certified, which is at its end. But a snapshotter let history go as far as it had applied. And one with an empty archive took any snapshotter's snapshot, even its own, as a sign that the output before it was archived.

## Fix

A snapshotter lets history go only as far as its archive does. It starts no later than the end of its own archive or, failing that, of another's, and otherwise from the oldest snapshot.

## Test

`AbsentSnapshottersTest.emptySnapshottersThatDieWhileTheyReplayLoseNoOutput` and `anEmptySnapshotterDoesNotCountOnOneThatIsStillReplaying`, which failed first. The limit on what history may go was found by reading, and no test fails without it alone.

## Review

A review found one more way. If the early snapshots of those that a snapshotter asks first could not be read, it took their newest, although another replica had an early one in reserve. It then let the history of that gap go.
It now asks every replica, and takes the oldest (`aSnapshotterWhoseSnapshotsAreDamagedLooksEverywhereForAnEarlyOne`, which failed first).

## Cost

The stream is not shortened while both snapshotters replay.
