# WH7: A dump of 0.4.0 that was loaded with `--clean` stopped the history for good

Status: fixed.

Found by: a lead from the outside tests of the web API and the history.

## How it showed

The lead was `progress already exists` after `pg_restore --clean` under a running node. Twelve such restores of a dump of the same build all recovered, and `reconcile` found no difference.
A dump from before migration V4 did not recover: every attempt failed with `mendings already exists`.

## Cause

`--clean` drops only what the dump has. What V4 and V5 had made stayed, while the record of them went.

## Fix

Before it migrates a database that is older than V4, the role drops those remains. They describe rows that the dump has replaced. Editing V4 and V5 would have changed their checksums.

## Test

`TroubledDatabaseTest.aDumpOfAnEarlierReleaseCanBeLoadedOverAnUpgradedDatabase`, which failed without the fix.

## Cost

None.
