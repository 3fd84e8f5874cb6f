# KL2: A second loss hid the first from a recovery program

Status: partly fixed.

Found by: the second outside test of FIX Logons.

## How it showed

Two programs with their own SenderCompIDs shared a session. The venue was restored twice, and only one fetched in between. The other came first after the second restore, and was told only of that. It kept four undone reports, and never got four real ones.

## Cause

`ExchangeView.firmOf` preferred the loss of which no program had heard to the earlier one that `RecoveryNotices` keeps.

## Fix

It gives the lower of the two numbers. No stored state changes.

## Still open

A session's programs share one number. So after two losses within the retention period, a program that has dealt with the first is given its number again. It voids reports that stand, and fetches them again. If it comes so late that they have expired, that fetch is refused. A mend needs a number for each program, in the core's state and in `ReportCount`. That has not been tried.

## Test

`ReportRecoveryTest.aSecondLossDoesNotHideTheFirstFromAProgramThatHasMissedBoth`. `oneThatHasDealtWithTheFirstIsToldOnlyOfTheSecond` is expected to fail.

## Cost

The first program to come after a second loss used to be spared the needless fetch. Now it is not, even if it is the session's only one.
