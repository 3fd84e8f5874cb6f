# UQ5: A rollback takes PossResend off repeated fills

Status: fixed.

Found by: a tester, on release 0.6.0.

## How it showed

A FIX trader reset its numbers under version 6 with reports that had no receipt. After a rollback to version 5 it asked for those numbers, and got the repeated fills without PossResend.

## Cause

The session's moved origin lasts, but the point of the reset, by which repeats are marked, is cleared when the version changes.

## Fix

The answer to that reset is still in the stream, and names the point. A front end whose Logon was answered with no receipt reads the stream for it before it resends (`EarlierResets`). The core could not keep the point, since version 5 has no place for it.

## Test

`ReceiptsAcrossVersionsTest.whatAResetHasRepeatedIsStillMarkedAfterARollback`.

## Cost

Under version 5, and until a session's first receipt after it, a trader's resend reads its range twice.
