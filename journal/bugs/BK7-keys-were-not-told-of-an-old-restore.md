# BK7: Web keys were not told of lost history after an old backup was restored

Status: partly fixed.

Found by: the outside test of backups. After a restore of a backup that was eight days old, a key's first order succeeded, and `resumedTime` was the backup's time.

## Cause

The notice ended seven days after the timeline's first record. After an outage of over a day, that record still bears the old venue time.

## Fix

No date ends the notice of a key that has not traded since ([731](../731-telling-a-web-key-of-a-loss.md)).

**Still open:** `resumedTime` is the backup's time. The manual now tells undone fills by their `seq` and `execId`, which is exact, but a program that goes by the time keeps them.
Moving the time at `accept-time` would declare real fills from before that step undone. Taking the first later trade from the candles would do that to deleveraging. Neither was built. The sound fix is for the sequencers to put their clocks' time into `TimelineStarted`.

## Test

`LossNoticeTest.noDateEndsTheNoticeOfAKeyThatHasNotTradedSince`. `LossNoticeTest.theResumedTimeIsLaterThanTheLostFills` is expected to fail.
