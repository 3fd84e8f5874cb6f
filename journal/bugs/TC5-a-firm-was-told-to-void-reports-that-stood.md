# TC5: A firm was told to void reports that stood

Status: fixed.

Found by: the second outside test of the clients.

## How it showed

The venue restarted, traded and was backed up before a drop copy engine was back. After a restore, the engine was told to void everything since the restart.

## Cause

A session kept the limit of its first timeline until its engine had resumed, and that resumption was lost.

## Fix

From cluster version 5, a known loss replaces the limit of a mere restart. It never replaces that of an earlier loss, which the engine may not have heard of. In that case reports that stand come again, so the manual now says to forget the IDs of voided reports.

## Test

`LostHistoryTest.aLossAfterARestartVoidsNoReportThatStandsAndASecondDoesNotHideIt`.
