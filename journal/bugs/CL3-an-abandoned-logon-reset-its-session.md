# CL3: An abandoned Logon reset its session later

Status: fixed.

Found by: the outside test of FIX.

## How it showed

A front end was cut off from the sequencers. An engine gave up on a resetting Logon there, and traded through another. When the link healed, the old Logon reset the session again, and no resend had a later fill.

## Cause

The Logon waited in the front end with no deadline or epoch, and the core accepted every reset.

## Fix

From cluster version 5, `ClearingLogon` names the first number of the session's stream that its front end had not seen when it checked the Logon. The core refuses it if a Logon has been accepted since. That holds for drop copy too, where a late Logon ended a live connection.

A deadline would have had to be shorter than any engine's patience, and would have refused honest Logons on a busy venue. Nor does the front end try a refused Logon again, since a cut can hide that its engine has gone.

A Logon that is held up before it is checked is [BC1](BC1-a-logon-held-up-in-the-network-resets-its-session.md).

## Test

`LateLogonTest.oneThatWasAbandonedDoesNotEndTheConnectionAfterIt`, and `FixRequestsTest.aResetThatWasCheckedBeforeTheLastLogonOrAgainstAnotherPasswordResetsNothing`.

## Cost

Of two Logons that are on their way together, the second is refused, and its engine must log on again.
