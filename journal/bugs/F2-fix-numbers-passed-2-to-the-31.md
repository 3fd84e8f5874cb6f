# F2: A firm's FIX numbers passed 2^31, and a stock engine got no report ever again

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

QuickFIX/J got 198 of 500 reports, and then could not parse a MsgSeqNum. A reset was refused.

## Cause

MsgSeqNum was the core's 64-bit count.

## Fix

The stream is cut into eras at fixed numbers (`Era`), so every front end resets at the same report and nothing is stored. At the end of one the venue sends a TestRequest, and on its answer a Logon with ResetSeqNumFlag.
A firm that was away says in its Logout which number it expected. Its next Logon at that front end is answered in the old era. The library logs on as `LIFELONG`, and is never reset.

A base kept in the core was not chosen: a primary and a standby of one session can be in different eras, and a stock engine cannot name the first report that it lacks when it asks for a reset.

A review found that an engine which had reset its numbers, but had not counted the Logon that did it, asked for number 1 and was sent the old era's last report a second time. That number is now a gap fill. A Reject of it that named no message type brought the same report as a repeat, and is now ignored (`DropCopyTest.aRejectOfTheLogonThatResetsBringsNoOldReport`, which failed before).

## Test

`StockEnginesTest.whenItsNumbersRunOut` and `whenItsNumbersHaveRunOutWhileItWasAway`, each on both QuickFIX engines. All four failed before. `DropCopyTest.theLibrarysNumbersNeverRunOut` guards the library. The reproduction says that the bug is gone.
`DropCopyTest.aFirmThatWasResetButDidNotCountTheLogonGetsNoReportTwice` failed before the review's fix. A reset that a failover cuts short, NextExpectedMsgSeqNum across a reset, and a front end that remembers an engine's old number were sound, and have tests now.

## Cost

Protocol: the venue sends a reset once in 2^31 messages. A firm that is away at the time needs a few attempts to log on. Its engine must word its Logout as the standard suggests, or send NextExpectedMsgSeqNum, or else it cannot log on until its number is set by hand.
