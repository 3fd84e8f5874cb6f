# TO2: After a restore, the SQL history could not go on

Status: fixed.

Found by: the second outside test of the operator's tools, at 24bad843.

## How it showed

A venue that was older than its retention period was restored, with a database that ended before the newest snapshot. The history found no snapshot to start from, and no earlier record could be replayed.

## Cause

That of [TO1](TO1-a-sound-backup-restored-a-dead-venue.md). The nodes deleted the stream that followed the older of their two snapshots.

## Fix

That of TO1.

## Test

`BackupTest.aRestoredVenueKeepsTheStreamFromTheSnapshotThatItIsGiven`.

## Cost

That of TO1.
