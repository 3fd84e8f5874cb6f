# BC1: A Logon that is held up in the network still resets its session

Status: partly fixed.

Found by: the outside test of the core's mends.

## How it showed

A proxy held a resetting Logon before it reached its front end. The engine gave up, closed the connection and traded through another front end. The Logon then arrived, and the close 100 ms later. The live connection was ended and the session's numbers were reset, so the engine could not resume.

## Cause

The fix of [CL3](CL3-an-abandoned-logon-reset-its-session.md) counts a Logon from when its front end checks it: `Clearing.logOn` takes `firstUnseen` from that verdict. So `ClearingFirms.barTo` catches only delays after the front end.

## Fix

From cluster version 5, `ClearingLogon` carries its SendingTime, and the core refuses a Logon that is older than the last one accepted.

An engine whose clock has been set back sends such a Logon too. It differs from an abandoned one in that it tries again, and then seems just as late. So the core keeps how late the last refused Logon seemed, and accepts the next if that is the same to within 500 ms.

| Option | Why not |
|---|---|
| Refuse until the engine's clock has passed the last Logon | A clock that was an hour ahead would lock its trader out for an hour |
| Hold a doubtful Logon, and see whether a close follows | A proxy can hold the close back for any time |
| Answer it provisionally, and test the engine | The answer would use numbers that the core has not given |

## Test

`LateLogonTest.oneThatWasHeldUpInTheNetworkDoesNotEndTheConnectionAfterIt`, which was expected to fail, and `twoResetsThatWereHeldUpTogetherResetNothing`. `anEngineWhoseClockHasBeenSetBackIsRefusedOnlyOnce` holds the other side.

## Cost

An engine whose clock is set back to before its last Logon is refused once, or more often if the venue's own delay varies by over 500 ms. A row of `fixOrigin` grows from 32 to 64 bytes.

## Still open

Two abandoned Logons in a row that are both held up by the same time are exactly what an engine with a clock that was set back sends, so the second is accepted. So is one that has the very SendingTime of its successor, as can happen with whole seconds.
`LateLogonTest.norDoTwoThatWereHeldUpForEquallyLong` is expected to fail.
