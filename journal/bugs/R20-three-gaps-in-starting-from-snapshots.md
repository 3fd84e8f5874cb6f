# R20: Three gaps in how a replica starts from a snapshot

Status: fixed.

Found by: a model's review of the fix for R1, by reading.

## How it showed

First by reading, in a review of [R1](R1-two-lost-disks-lose-the-venue.md), and then in tests.

1. All other replicas lost their disks, and the survivor's snapshot could not be read for a while. When it could again, no replica ever started.
2. After a rollback, a witness on the older binary started before the snapshotters, and exited.
3. A recovered disk was put back, and `accept-state` still handed out an unchecked state.

## Cause

1. A certified snapshot was given up after one failed read, even if it was the last one.
2. A replica that met rules that it lacks looked again only if it had started with no snapshot at all, and then for 15 s. One whose own reserve had those rules never did.
3. `accept-state` judged by the last round's survey, which may be 2 s old.

## Fix

1. A snapshot that fails its check is renamed `.suspect`, so that it is offered to nobody and is replaced as before. It is read again at every check, and goes back into service if it passes.
   It is given up only when the same snapshot is here again, or when the stream has left it behind and a later one is here (`SnapshotCheck`).
2. A replica exits for want of rules only after a search that every snapshotter has answered. Until then it says why in its log, and tries again each second.
3. `accept-state` asks every replica once more, and judges by those answers. While it does so, its replica answers no such question itself, so of two that are given at once, at least one finds the other silent.
   The replica with the higher ID then refuses, and the other asks twice more. Both can be refused, but not both accepted. A lock in the command would not have covered the admin port.

## Test

Each of these failed first. The second runs real processes, with the real older binary.

1. `LostDisksTest.norIsTheLastCertifiedSnapshot`. `aSnapshotThatStaysUnreadableGoesWhenItHasBeenReplaced` guards the other side.
2. `MissedRollbackTest.aWitnessWhoseReserveHasTheNewerRulesWaitsForTheSnapshotters`, and in simulation `ReplicaReturnTest.soDoesAWitnessThatStartsFromItsReserveLongBeforeTheSnapshotters`.
3. `LostDisksTest.noStateIsAcceptedJustAfterADiskHasBeenPutBack` and `ofTwoStatesThatAreAcceptedAtOnceOneIsRefused`.

## Cost

A failing disk holds up to eight suspect snapshots, and reads them every 10 s. While a snapshotter is down, a binary that is too old for the venue keeps trying instead of exiting.
