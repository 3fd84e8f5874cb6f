# UG5: A restore dropped responses that the venue still kept

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

The venue served responses from before its retention period, and the backup had them. The restored venue said that they were gone.

## Cause

The restore passed over all output that the venue was allowed to delete, although an archive deletes it only when it needs the room.

## Fix

It also restores the unbroken run of older output, newest first, up to the original's `output_archive_mb`.

## Test

`BackupTest.responsesThatWereKeptBeyondTheRetentionPeriodAreRestored`.

## Cost

A restore or a check reads up to `output_archive_mb` more. At first it also refused damage there ([SY2](SY2-expired-output-failed-a-restore.md)).
