# TO1: A backup that passed `--verify` restored a venue that never started

Status: fixed.

Found by: the second outside test of the operator's tools, at 24bad843.

## How it showed

The retention period was shorter than the time between the snapshots that the backup copied. The restored nodes deleted the stream that followed their only snapshot, and every replica waited for another.

## Cause

The restore handed on the number before which the old venue had released its history. That rested on the old venue's snapshots, of which a backup has only some.

## Fix

The restored sequencers keep the stream from the oldest snapshot that the restore has written. The snapshotters release it again as usual. Existing backups need no change.

## Test

`BackupTest.aRestoredVenueKeepsTheStreamFromTheSnapshotThatItIsGiven`.

## Cost

A restored venue keeps older records for a while.
