# UP6: `rehearse` failed on a migrated venue

Status: fixed.

Found by: the outside test of upgrades.

## How it showed

Until a million records had followed a migration, `meridian rehearse` failed with "record 1 is no longer online".

## Cause

It bounded its first record by 1, and not by what the venue still keeps.

## Fix

It begins no earlier than the oldest snapshot from which the stream goes on. Its report already names the records that it ran.

## Test

`MigrationTest.aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged` now rehearses, and failed without the fix.

## Cost

None.
