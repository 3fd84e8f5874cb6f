# R8, S15: A snapshotter on the older binary could never get past a rollback that it had missed

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

It exited with "the venue needs rules version 2" at every start, although the runbook had been followed.

## Cause

A snapshotter starts no later than the end of its archive. That snapshot had the newer rules (S15), or the replay from it met them (R8), and either ended the search.

## Fix

On rules that it lacks, in a snapshot or in the stream, any replica tries the newest later snapshot before it halts. The archive's gap is copied from the other snapshotter.

## Test

`MissedRollbackTest`, on real processes, and `ReplicaReturnTest.aSnapshotterGetsPastRulesThatItLacksByALaterSnapshot`. S15's reproduction says that the bug is gone. R8's can no longer set its scene, which switches the rules while a witness that lacks them is down: that is now refused (R2). The snapshotter's part of that scene can still happen, and was only simulated. It is now the second half of `MissedRollbackTest`, with the real older binary. That half fails if the later snapshot is not looked for.

## Cost

If both snapshotters go back in this way, the output in between is in neither archive, and a replay by the older binary cannot make it, since it meets the same rules.
It is not lost. The gap counts in `archive_replayable_gaps`, so history is kept for it and clients are told to wait. Once either snapshotter runs the newer binary it replays the gap, and the other copies it
(`ReplicaReturnTest.whatBothSnapshottersSkipInThatWayIsMadeAgainOnceOneHasTheRules`, in simulation). Until then that output cannot be had, and the stream grows.
