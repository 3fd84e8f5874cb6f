# BC1: A Logon that is held up in the network still resets its session

Status: open.

Found by: the outside test of the core's mends.

## How it showed

A proxy held a resetting Logon before it reached its front end. The engine gave up, closed the connection and traded through another front end. The Logon then arrived, and the close 100 ms later. The live connection was ended and the session's numbers were reset, so the engine could not resume.

## Cause

The fix of [CL3](CL3-an-abandoned-logon-reset-its-session.md) counts a Logon from when its front end checks it: `Clearing.logOn` takes `firstUnseen` from that verdict. So `ClearingFirms.barTo` catches only delays after the front end.

## Fix

None has been tried. The core could refuse a Logon whose SendingTime is before that of the last one accepted, but it must not lock out an engine whose clock has been set back.

## Test

`LateLogonTest.oneThatWasHeldUpInTheNetworkDoesNotEndTheConnectionAfterIt`, which is expected to fail. It uses a drop-copy session, so it shows the late Logon ending the live connection. The reset has been seen only on real processes.
