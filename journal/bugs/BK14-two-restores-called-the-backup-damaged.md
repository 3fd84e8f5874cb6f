# BK14: Two restores at once called a sound backup damaged

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The second restore deleted the first one's files. The first said that the backup was damaged, and advised ways that lose data.

## Cause

The mark of an unfinished restore did not say whether it still ran. A fetched file that had gone was blamed on the backup.

## Fix

A restore holds a lock on each mark, and takes them all before it deletes anything. A failure to open a fetched snapshot is reported as a local one.

## Test

`BackupPlaceTest.aRestoreLeavesTheFilesOfOneThatStillRunsAlone`.

## Cost

None.
