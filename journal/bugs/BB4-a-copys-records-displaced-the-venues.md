# BB4: A restored copy's records displaced the venue's in a backup

Status: partly fixed.

Found by: the outside test of the fixes to backups.

## How it showed

A copy was backed up by mistake into its original's place, whose manifest was by release 0.3.0. The venue's backup went on for long, and `--verify` called the copy's short history sound.

## Cause

The fix for BK5 let any new timeline win a fork.

## Fix

Only a promotion displaces a branch of more than two parts. Any other such fork is left unsettled, as in release 0.4.0. A shorter branch is still displaced, and the place still accepts the copy.

## Test

The project has none of its own yet.

## Cost

None.
