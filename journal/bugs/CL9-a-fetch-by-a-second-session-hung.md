# CL9: A fetch by a firm's second session hung

Status: fixed.

Found by: the outside test of FIX, at 24bad843.

## How it showed

A standby session asked for 20,003 reports, and a replica was paused. The reports stopped after 512, with no error.

## Cause

A replica lets a session read its firm's stream only once it has been asked for that session's count, and only one replica had been.

## Fix

Whenever a replica accepts a recovery session's password, the front end puts the question of the count to each replica, and to any that it turns to later.

## Test

`ReportRecoveryTest.aSecondSessionsFetchGoesOnAtAnotherReplica`, which failed before.

## Cost

A few more questions at each Logon for recovery.
