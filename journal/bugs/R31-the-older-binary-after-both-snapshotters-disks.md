# R31: After the way back, losing both snapshotters' disks stops them at every start

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

Rules version 2 had been rolled back, and the older binary was running again. Both snapshotters then lost their disks together. Each halted at every start, saying that the venue needs version 2, so there were no queries and no liquidation.
A witness that was restarted stayed at `loading a snapshot`. Nothing was lost, and no answer was wrong. One disk after the other does no harm.

## Cause

A replica saves its state for the others only if nobody could start without that. While the stream begins at its first record, or at a reserve, that counts as a start. For the older binary it is none, since the way from there leads through the newer rules.

## Fix

The snapshotters save after every change of the rules or the cluster version, and every replica then renews its reserve. If no snapshotter offers any snapshot, a witness saves its own state.

## Test

`MissedRollbackTest.theOlderBinaryStartsEvenIfBothSnapshottersHaveLostTheirDisks`, which failed before.

## Cost

One snapshot, and one copy at each replica, for each switch.
