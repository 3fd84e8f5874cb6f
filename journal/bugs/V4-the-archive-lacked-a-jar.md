# V4: The release's archive lacked a jar

Status: fixed. It was never released.

Found by: running `testing/upgrade/run` from the archive.

## How it showed

No command of the unpacked archive started: `NoClassDefFoundError: meridian/backup/BackupException`.

## Cause

`deploy/release` left out a jar for each folder in `testing/`, by its name. The new folder `testing/backup` has only a script, and the jar of that name is `apps/backup`'s. Nothing ever ran what had been packed.

## Fix

Only folders with a POM count.

## Test

`deploy/release` runs `meridian --help` from what it is about to pack, and `.ci/run` runs `deploy/release`. That check failed before the fix.
