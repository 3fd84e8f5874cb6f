# UP1: `migrate --undo` deleted a replica's new snapshots and archives

Status: fixed.

Found by: the outside test of upgrades.

## How it showed

After the new release had traded, sequencers refused the undo, but every replica accepted it and deleted its new files. The venue could then not start on either release without a loss.

## Cause

A directory counted as unused if the migration's files were unchanged. Replicas only add files, and front ends write none.

## Fix

A directory counts as unused only if it holds exactly what the migration wrote, and anything else is kept in `format-7.undone-TIME/`. The switch also removes the file that a running node locks, so its return shows that a node has run, even one that wrote nothing. All such nodes now refuse alike.

## Test

`MigrationFaultsTest.filesThatWereOnlyAddedCountAsNew` and `everyNodeThatHasRunRefusesToGoBackEvenIfItHasWrittenNothing`. Both failed without the fix.

## Cost

A directory that an earlier release switched still has the old lock file, so its undo asks for `--lose-new-records` even if it has not run.
