# R1: Losing the two snapshotters' disks lost the venue, although three witnesses held its state

Status: fixed.

## How it showed

After history had been dropped, both snapshotters were given empty disks. They never came back, `ready-to-stop` let a witness be stopped, and that witness was then lost too.

## Cause

Only a snapshotter could write a snapshot, and it could start only from one. Nobody else held a copy while both were well, and `StopSafety` never asked whether a replica could come back.

## Fix

Every matching replica keeps one certified snapshot in reserve, and a loader that finds none at the snapshotters asks every replica. If there is none in reach, any replica saves its own state (`Rescue`).
If every replica has answered that it has none and no majority of witnesses is left, that state is offered uncertified, with an event. `StopSafety` refuses a replica while no other holds a snapshot to start from.

A rescue alone would not do: two of three machines take two witnesses with them, and the survivor's state could then not be certified. The reserve keeps that case within the rule that a majority computes everything.

## Test

`LostDisksTest`, in simulation, and `StopSafetyTest.aReplicaStaysUntilAnotherHoldsASnapshotToStartFrom`. Without the fix the replicas stay at "loading a snapshot". The reproduction says that the bug is gone.

## Cost

Each matching replica needs disk for two snapshots, copies one each time the stream has moved past its reserve, and asks the snapshotters for their lists every 2 s. Other replicas ask every 6 s. Output older than the surviving snapshot cannot be made again. In the last resort the state rests on one replica's word.
