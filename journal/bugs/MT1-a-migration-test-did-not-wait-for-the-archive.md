# MT1: `MigrationTest` read an archive that did not exist yet

Status: fixed.

Found by: a run of that test on busy processors.

## How it showed

It failed once with "stream-archive has no stream files", before the migration had begun.

## Cause

By reading, the old release archives a segment in the background, after a snapshot, and the test read the archive as soon as its clients had sent enough.

## Fix

The test waits for the first archived segment. Its workload and assertions are the same.

## Test

`MigrationTest.aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged` itself.

## Cost

None.
