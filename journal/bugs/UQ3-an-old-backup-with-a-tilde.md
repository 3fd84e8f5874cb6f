# UQ3: A backup whose cluster file had a `~` could not be restored

Status: fixed.

Found by: a test of upgrades on real processes.

## How it showed

`restore` refused the file that was stored in a backup of 0.5.0, which nobody could correct.

## Cause

It was read with today's checks, although its paths mean nothing in a restore.

## Fix

A stored file has its paths replaced before it is read, and its sites are not judged again.

## Test

`LocalCopyTest.pathsThatThisReleaseRefusesKeepNoBackupFromBeingRestored`.

## Cost

None.
