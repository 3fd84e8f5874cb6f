# UL2: A withdrawal was paid again after a promotion

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

A promotion lost a paid withdrawal, and the same coins were held and approved a second time.

## Cause

Only a restore and an override stopped withdrawals.

## Fix

From cluster version 7, the cause `Promoted` leaves access unconfirmed, like every other loss of records.

A lost withdrawal can be booked again only after `confirm-access`, which lets new ones through as well. So the runbook keeps the back office's callers stopped until then. The venue cannot know which withdrawals were lost.

## Test

`HoldsTest.nothingOpensABookOrPaysOutUntilAccessIsConfirmedThroughAnyRestart`, and `StandbyTest.afterAPromotionEachClientResumesExactlyOrIsToldOfTheLoss`.

## Cost

A promotion needs `meridian confirm-access` before `resume`. A failover with an arbiter needs nothing, as before.
