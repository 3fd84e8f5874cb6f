# OT12: A restore at the standby needed no `confirm-access`

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

A backup was restored on the standby's machines alone, and promoted. Money left an account that had been frozen after the backup.

## Cause

The timeline's cause was `Promoted`, which stopped no withdrawal. A backup that began after record 1 could not be promoted at all, since the standby's sequencers were given no session table.

## Fix

From cluster version 7, the cause `Promoted` leaves access unconfirmed, like every other loss of records. A restore now gives those sequencers the table. A backup of an earlier cluster version still follows its own rules, so keep clients away from it until the steps for a loss are done.

## Test

`HoldsTest.nothingOpensABookOrPaysOutUntilAccessIsConfirmedThroughAnyRestart`, and `StandbyTest.afterAPromotionEachClientResumesExactlyOrIsToldOfTheLoss`.

## Cost

A promotion needs `meridian confirm-access` before `resume`. A failover with an arbiter needs nothing, as before.
