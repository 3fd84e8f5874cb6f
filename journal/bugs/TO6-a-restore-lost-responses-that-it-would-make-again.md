# TO6: A restore lost responses that it had said it would make again

Status: fixed.

Found by: the second outside test of the operator's tools, at 24bad843.

## How it showed

A damaged file of output was removed from a backup, as `--verify` advised. After the restore, a trader was told that a response of a minute ago was gone.

## Cause

That of [TO1](TO1-a-sound-backup-restored-a-dead-venue.md). The nodes deleted the stream from which they were to make it.

## Fix

That of TO1.

## Test

`BackupTest.aRestoredVenueKeepsTheStreamFromTheSnapshotThatItIsGiven`.

## Cost

That of TO1.
