# F18: `DropCopyClient` was refused when it started again from its last fill

Status: fixed.

Found by: a model's test of the client library, on real processes.

## How it showed

A firm kept the number after its last fill, as the library says to. It stayed connected for a while, stopped, and had five more fills. Once other firms had filled the archive, it was told that its messages were no longer retained, although all five were.

## Cause

A receipt covered every number that had been sent, so the archive dropped the heartbeats after the last fill. A program is told only the numbers of fills, and so asked for those heartbeats.

## Fix

The receipts of a `LIFELONG` connection, which the library's is, end at its last report. Other engines keep the number of every message themselves.

What follows that report is kept for a day. After that the venue could not say whether it had been heartbeats or reports, and refused. Now each message of a clearing stream says how many numbers lie between it and the last report
(`sinceLastReport`). When a resend begins at a number that has expired, the front end reads the oldest message that is left. If that shows that no report has gone, one gap fill covers them all (`ExpiredNumbers`). This holds for any engine.
A repeat that has expired is gap-filled too, since its report is older still. That can skip one which an absent node still has ([FY3](FY3-a-repeat-that-an-absent-archive-has-is-skipped.md)).

## Test

`DropCopyTest.theArchiveIsToldWhatAFirmThatIsStillThereHasBeenSent` demanded a receipt beyond the last fill, which was the bug. It now demands one that ends exactly there, and failed before.
So did `aFirmWhoseLastFillIsOlderThanTheArchiveStartsAgainFromIt`, and three of the four cases after it. `aRepeatThatHasExpiredWithItsReportStopsNoEngine` covers repeats.

## Cost

The archive keeps a firm's last heartbeats for a day, as it always did for a firm without fills. `ClearingFill` and `ClearingNumberReserved` are 8 bytes longer, and the state has one more column,
so history made before this replays differently (data format 5). A refusal takes one more read from the archive.
