# KL2: A second loss hid the first from a recovery program

Status: fixed.

Found by: the second outside test of FIX Logons.

## How it showed

Two programs with their own SenderCompIDs shared a session. The venue was restored twice, and only one fetched in between. The other came first after the second restore, and was told only of that. It kept four undone reports, and never got four real ones.

## Cause

`ExchangeView.firmOf` preferred the loss of which no program had heard to the earlier one that `RecoveryNotices` keeps.

## Fix

A program that has never been told gets the lower of the two numbers. At first so did every program, and one that had dealt with the first loss then voided reports that stood.
Now `RecoveryNotices` keeps, for each program that has been told, the first report of the losses since. `ReportCount` carries those numbers.

## Test

`ReportRecoveryTest.aSecondLossDoesNotHideTheFirstFromAProgramThatHasMissedBoth`, `oneThatHasDealtWithTheFirstIsToldOnlyOfTheSecond`, which was expected to fail, and `andAThirdDoesNotHideTheSecondFromIt`.

## Cost

The row grows from 64 to 128 bytes, so version 5 counts 64 more bytes for each session ID.
