# U9: A mistyped FIX Logon was closed without a reason

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

With TargetCompID `Meridian`, or with FIX.4.2, the connection closed in silence, and the front end logged nothing.

## Cause

A message that could not be read as a Logon had no session to answer it.

## Fix

`FixConnection` refuses it with the field and what it must be, counts it in `logons_refused`, and logs it. After a burst of 60 the log gets one such line a second.

## Test

`FirmSessionsTest.aMistypedLogonIsToldWhyAndCounted` tries each field. `FixSampleTest` finds the line in a real front end's log, and no password.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A stranger learns that the port speaks FIX.
