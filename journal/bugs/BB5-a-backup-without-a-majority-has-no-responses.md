# BB5: A backup taken without a majority has no responses

Status: fixed.

Found by: the outside test of the fixes to backups.

## How it showed

A first backup of a migrated venue without a quorum failed, but said that it could be restored. The restored venue lacked responses that no replay can make.

## Cause

Snapshotters offer their archives only while their relay is current, so such a backup does not ask for them.

## Fix

A snapshotter offers its chunks whether or not its relay is current, and the backup copies them before it reports the lack of a majority.
A chunk's name has its timeline. The backup and the refill of an archive judged by that already, and the choice of a snapshotter's start now does too. The two answers that are bare numbers still need a current relay.

A snapshotter that is restarted during the outage answers nobody until it has checked its files. If no snapshotter answers, the backup fails, and says that it may lack older responses.

## Test

`BackupPlaceTest.aBackupOfAVenueWithoutSequencersHasItsResponses`.

## Cost

A snapshotter with a gap can fetch a chunk from an abandoned site before it refuses it.
