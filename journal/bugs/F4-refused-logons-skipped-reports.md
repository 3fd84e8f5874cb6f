# F4: Each refused Logon made QuickFIX for C++ skip one report

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

A firm was refused 7 times after a change of password, and never got 7 reports.

## Cause

That engine counts every Logout, whatever its number. The same held for any Logout that came while the firm had a gap: for a full front end, for output that is gone, or for silence straight after the Logon.

## Fix

A Logout is sent only when its number is the one that the engine expects. Otherwise the reason goes in a Reject with MsgSeqNum 0, which neither engine counts and both log.

## Test

`StockEnginesTest.afterRefusedLogons` failed before on QuickFIX for C++, which `.ci/run` now installs, and so did `DropCopyTest.aFirmThatMayYetAskForAResendIsSentNoLogoutToCount`. Five cases in `DropCopyTest` pinned the old Logouts and now expect the Reject, or first send a Heartbeat. The reproduction says that the bug is gone.

## Cost

Protocol: clients must take a Reject with MsgSeqNum 0 as the end of the session.
