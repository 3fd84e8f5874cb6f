# BC2: A notice of lost history that never arrives is used up

Status: fixed.

Found by: the outside test of the core's mends.

## How it showed

A restore undid three fills. A resetting engine's first connection then broke between its Logon and the answer. Its next Logon was accepted with no word of the loss, and its new fill had a report number that it had already seen.

## Cause

The fix of [CL5](CL5-a-resetting-engine-was-not-told-of-a-loss.md) refuses resets until the engine has been told. `ReportStream.answerLogon` calls `onToldOfLoss` as soon as it has written the refusal, which does not show that the engine has read it.

## Fix

A refusal that has been written now only lets the next Logon in. The core keeps the loss until the engine has shown that it has read of it. Until then each connection is sent the notice as a numbered Reject, and then a TestRequest. Any engine answers that by itself, and only after it has passed the Reject to its program (`LossNotice`).

The notice says to void every report after some number, so it must never follow a new one. The core therefore reserves two numbers in each trader's stream when the timeline begins, and two after the answer to each reset. New reports wait until the core has the confirmation.

A News message was the other candidate. Many programs answer that with a BusinessMessageReject, and they already watch Rejects for the refusal's Text.

## Test

In `LostHistoryTest`: `aTraderThatResetsIsToldOfALossThoughTheFirstNoticeNeverReachedIt`, which was expected to fail, `theNoticeIsRepeatedUntilTheEngineHasAnsweredTheQuestionBehindIt` and `itComesBeforeTheReportsThatWereMadeWhileTheEngineWasAway`.

## Cost

An engine that did get the refusal is told twice, with no report in between. Its first reports after a loss wait for a round trip to it and one through the sequence. The record that begins such a timeline has two outputs for each trader that has ever used FIX.
