# R1: Losing the two snapshotters' disks lost the venue, although three witnesses held its state

Status: fixed.

## How it showed

After history had been dropped, both snapshotters were given empty disks. They never came back, `ready-to-stop` let a witness be stopped, and that witness was then lost too.

## Cause

Only a snapshotter could write a snapshot, and it could start only from one. Nobody else held a copy while both were well, and `StopSafety` never asked whether a replica could come back.

## Fix

Every matching replica keeps one certified snapshot in reserve, and a loader that finds none at the snapshotters asks every replica. If there is none in reach, any replica saves its own state (`Rescue`).
If no majority of witnesses is left to certify it, it stays on that disk until an operator accepts it (`LastState`, `meridian accept-state`). `StopSafety` refuses a replica while no other holds a snapshot to start from.

A rescue alone would not do: two of three machines take two witnesses with them, and the survivor's state could then not be certified. The reserve keeps that case within the rule that a majority computes everything.

## Test

`LostDisksTest`, in simulation, and `StopSafetyTest.aReplicaStaysUntilAnotherHoldsASnapshotToStartFrom`. Without the fix the replicas stay at "loading a snapshot". The reproduction says that the bug is gone.

## Cost

Each matching replica needs disk for two snapshots, copies one each time the stream has moved past its reserve, and asks the snapshotters for their lists every 2 s. Other replicas ask every 6 s. Output older than the surviving snapshot cannot be made again. In the last resort trading waits for an operator, and the state rests on one replica's word. Snapshotters that come back empty replay from the oldest snapshot, which can take as long as the retained history does; in the compact layout nobody liquidates meanwhile.

## Review

A review found that the first fix could give wrong answers. It handed the survivor's state out by itself, so a survivor that had misread one order became the majority: in all eight cases of
`aSurvivorThatHasGoneWrongDoesNotBecomeTheMajority` the witnesses certified a wrong chain or a trader was told a wrong quantity. No proof is to be had, since the survivor's core has gone past the last certified number. So it is now an operator's decision,
and the state is kept in a file that outlives the process meanwhile.

It also found that empty snapshotters started from the newest snapshot on offer, and so gave up output that the stream could still have made (see K20).

The test of the last resort had excused a stopped drop copy, and with it every check of subscribers. It now excuses only a firm that has been told by name that a message is gone. Such a message was put out between the last certified
number and the survivor's state, by replicas that were then wiped, so nothing is left to make it from.
