# F18: `DropCopyClient` was refused when it started again from its last fill

Status: partly fixed.

Found by: a tester of the client library, on real processes.

## How it showed

A firm kept the number after its last fill, as the library says to. It stayed connected for a while, stopped, and had five more fills. Once other firms had filled the archive, it was told that its messages were no longer retained, although all five were.

## Cause

A receipt covered every number that had been sent, so the archive dropped the heartbeats after the last fill. A program is told only the numbers of fills, and so asked for those heartbeats.

## Fix

The receipts of a `LIFELONG` connection, which the library's is, end at its last report. Other engines keep the number of every message themselves.

What follows that report is kept for a day. After that the venue cannot say whether it was heartbeats or reports, since neither the state nor any later message has the number of a firm's last fill. Adding it would change the rules' output, and has not been tried.
A refusal is then the safe answer. A program avoids it by also keeping `nextNumber()`, as the listener's documentation now says.

## Test

`DropCopyTest.theArchiveIsToldWhatAFirmThatIsStillThereHasBeenSent` demanded a receipt beyond the last fill, which was the bug. It now demands one that ends exactly there, and failed before.

## Cost

The archive keeps a firm's last heartbeats for a day, as it always did for a firm without fills.

## Still open

A program that starts `DropCopyClient` from a fill that is over a day old can be told that messages are no longer retained, although they were only heartbeats. Nothing is lost, and keeping `nextNumber()` avoids it: `DropCopyTest.aFirmWhoseLastFillIsOlderThanTheArchiveStartsAgainFromIt`.
