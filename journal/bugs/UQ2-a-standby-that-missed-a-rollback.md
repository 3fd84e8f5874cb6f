# UQ2: A standby that had missed a rollback could not start

Status: fixed.

Found by: a test of upgrades on real processes.

## How it showed

The standby's replicas exited on the older build, although the main site held the snapshot that they needed.

## Cause

A replica looked for a later snapshot only at its own site.

## Fix

One that stands by and finds none there asks the other site. Release 0.6.0 does not, so before going back to it, let the standby catch up on the newer release.

## Test

`StandbyRollbackTest`.

## Cost

None.
