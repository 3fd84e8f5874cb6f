# UL3: A disabled session withdrew after a promotion

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

A promotion lost the disabling of a staff session, which then held and approved a withdrawal.

## Cause

That of [UL2](UL2-a-paid-withdrawal-was-paid-again.md).

## Fix

From cluster version 7, the cause `Promoted` leaves access unconfirmed, like every other loss of records.

## Test

`HoldsTest.nothingOpensABookOrPaysOutUntilAccessIsConfirmedThroughAnyRestart`, and `StandbyTest.afterAPromotionEachClientResumesExactlyOrIsToldOfTheLoss`.

## Cost

A promotion needs `meridian confirm-access` before `resume`. A failover with an arbiter needs nothing, as before.
