# CL5: An engine that reset at Logon was never told of lost history

Status: fixed.

Found by: the outside test of FIX.

## How it showed

A restore undid three fills. The engine logged on with ResetSeqNumFlag and heard nothing. Its next fill had a report number that it had seen.

## Cause

A reset cleared the limit by which the venue finds out what an engine has seen.

## Fix

From cluster version 5, the core refuses every reset after a known loss, until a front end says that it has written the cause to an open connection. See [journal 741](../741-one-rule-for-lost-history.md).

## Test

`LostHistoryTest.aTraderThatResetsIsToldOfALossThoughItHasAbandonedALogon`, and `FixRequestsTest.afterALossNoResetIsAcceptedUntilItsEngineHasBeenTold`.

## Cost

After a restore, a promotion or an `override`, each trader's first Logon is refused, even if it has lost nothing.
