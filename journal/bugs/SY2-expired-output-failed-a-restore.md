# SY2: Damage to expired output failed a restore

Status: fixed.

Found by: a reading of the fix of [UG5](UG5-a-restore-dropped-responses-that-the-venue-kept.md).

## How it showed

A backup's oldest file of output was damaged. It was from before the retention period, yet the restore was refused with "No record is good with all its history". No release had this bug.

## Cause

That fix checked the output that a restore can do without as strictly as the output that it needs.

## Fix

A restore or a check stops at such a file, names it, and keeps all newer output.

## Test

`BackupTest.responsesThatWereKeptBeyondTheRetentionPeriodAreRestored`, which failed without the fix.

## Cost

`--verify` exits with 0 for such a backup, as that of release 0.4.0 does.
