# TC1: A cancel just before a Logout was dropped

Status: fixed.

Found by: the second outside test of the clients, at 24bad843.

## How it showed

An engine that had once rejected a report sent a mass cancel and a Logout. The session ended at once, and the order was filled later.

## Cause

Such a session ends with a refusal and not a numbered Logout. Only the numbered Logout waited for the answers to earlier requests, and then only for 2 s.

## Fix

Either ending waits until every earlier request has been answered, for up to 10 s.

## Test

`FixOrdersTest.aCancelBeforeALogoutIsCarriedOutEvenIfAReportHasBeenRejected`, which failed before.

## Cost

None.
