# KM1: `upgrade` waited for the snapshotters that it should start

Status: fixed.

Found by: the outside test of the mended commands, at be5c88f5.

## How it showed

A venue with a standby had switched its rules earlier, and both of its own snapshotters were dead. `upgrade` waited for a snapshot instead of starting them.

## Cause

The mend of CM13 looked for snapshots only at the venue's site, but still asked both sites for the last switch.

## Fix

Both questions go to the venue's site.

## Test

`CommandRacesTest.aSwitchThatOnlyTheStandbysSnapshottersKnowOfDoesNotCount`. The scene that showed it passes on real processes.
