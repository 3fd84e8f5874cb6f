# BC1: A Logon that is held up in the network still resets its session

Status: fixed, from cluster version 6.

Found by: the outside test of the core's mends.

## How it showed

A proxy held a resetting Logon before it reached its front end. The engine gave up, closed the connection and traded through another front end. The Logon then arrived, and the close 100 ms later. The live connection was ended and the session's numbers were reset, so the engine could not resume.

## Cause

The fix of [CL3](CL3-an-abandoned-logon-reset-its-session.md) counts a Logon from when its front end checks it: `Clearing.logOn` takes `firstUnseen` from that verdict. So `ClearingFirms.barTo` catches only delays after the front end.

## Fix

From cluster version 5, `ClearingLogon` carries its SendingTime, and the core refuses a Logon that is older than the last one accepted.

An engine whose clock has been set back sends such a Logon too. It differs from an abandoned one in that it tries again, and then seems just as late. So the core keeps how late the last refused Logon seemed, and accepts the next if that is the same to within 500 ms.

That still accepted the second of two abandoned Logons that were held up equally long, and one with the very SendingTime of its successor. So a Logon that resets no longer goes by that rule.
If it is not later than the last, it is answered on probation, and takes effect only once its engine has shown that it is there. [Journal 800](../800-testing-the-engine-behind-a-doubtful-reset.md) has the options.

## Test

`LateLogonTest.oneThatWasHeldUpInTheNetworkDoesNotEndTheConnectionAfterIt` and `twoResetsThatWereHeldUpResetNothing`. `anEngineWhoseClockHasBeenSetBackResetsOnceItHasShownThatItIsThere` holds the other side, and `FixDisconnectTest.evenIfItHasOnlyJustLoggedOn` does so with QuickFIX/J.

## Cost

An engine whose clock is set back to before its last Logon has its first requests wait for one more round of the sequence if it resets. Otherwise it is refused once, or more often if the venue's own delay varies by over 500 ms. A row of `fixOrigin` grows from 32 to 64 bytes.

Two abandoned Logons that do not reset can still end a connection if they are held up equally long. Its engine resumes, and loses nothing.

## The last case

A reset was doubted only by its SendingTime. So an abandoned one passed if the clock was also set back, to before that time, between it and the next Logon.
From cluster version 6 every reset but a session's first Logon is tested, and `LateLogonTest.norDoesOneFromBeforeAClockWasSetBack` passes. Each engine that resets now gets the TestRequest, and its first requests wait for one more round of the sequence. No reset loses a report any more: see [journal 890](../890-fix-delivery-by-receipts.md).
