# BC2: A notice of lost history that never arrives is used up

Status: open.

Found by: the outside test of the core's mends.

## How it showed

A restore undid three fills. A resetting engine's first connection then broke between its Logon and the answer. Its next Logon was accepted with no word of the loss, and its new fill had a report number that it had already seen.

## Cause

The fix of [CL5](CL5-a-resetting-engine-was-not-told-of-a-loss.md) refuses resets until the engine has been told. `ReportStream.answerLogon` calls `onToldOfLoss` as soon as it has written the refusal, which does not show that the engine has read it.

## Fix

None has been tried. The next Logon looks the same whether or not the notice arrived, so a fix needs the engine's own word, or must repeat the notice after that Logon.

## Test

`LostHistoryTest.aTraderThatResetsIsToldOfALossThoughTheFirstNoticeNeverReachedIt`, which is expected to fail.
