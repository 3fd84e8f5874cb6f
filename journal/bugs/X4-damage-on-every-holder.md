# X4: Damage that passes for a torn tail on every holder loses an order

Status: fixed.

Found by: the reasoning in [018](../018-hidden-damage-takes-a-majority.md).

## How it showed

After a power cut, the last 250 ms of the log were damaged on every member that had fsynced an order, in a way that looked like a torn write. The venue went on without the order, and asked nobody.

## Cause

The mark that says how far a log was fsynced was itself forced only every 250 ms. A mark that was missing or zeroed claimed no entry.

## Fix

The mark is forced before each acknowledgement, and one that is missing or zeroed beside a log counts as damage. So each holder knows of its loss, and the venue waits for an operator. Nothing can bring back an order of which every copy is destroyed. A disk that loses the mark's write too has gone back in time, which is [X3](X3-old-disks-passed-for-a-restart.md).

## Test

`DamagedLogTest.suchDamageOnEveryHolderIsNoticed`, `SyncedMarkTest`, and `evidence.pml` with `-DLATE_MARK` and `-DERASED_IS_EMPTY`. No real power was cut.

## Cost

Every order waits for a second fsync, and a sequencer makes twice as many. [765](../765-what-shows-that-records-are-gone.md) has the figures.
