# UQ4: A switch of version took a released stop-loss's rank away

Status: fixed from cluster version 7.

Found by: a tester of upgrades, on real processes.

## How it showed

After an activation or a rollback, a resting stop-loss was cancelled for a second one, while a plain order stayed.

## Cause

Every change of version cleared the released stops and the lines for deleveraging.

## Fix

A change to or from version 7 keeps both. One between 5 and 6 must still clear them, since release 0.6.0 decides such a record too.

## Cost

None.

## Test

`IntoVersionSevenTest.aReleasedStopLossKeepsItsRankBothWays`.
