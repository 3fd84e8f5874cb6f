# BK7: Web keys were not told of lost history after an old backup was restored

Status: fixed.

Found by: the outside test of backups. After a restore of a backup that was eight days old, a key's first order succeeded, and `resumedTime` was the backup's time.

## Cause

The notice ended seven days after the timeline's first record. After an outage of over a day, that record still bears the old venue time.

## Fix

No date ends the notice of a key that has not traded since ([731](../731-telling-a-web-key-of-a-loss.md)).

Once cluster version 5 is final, `TimelineStarted` says how far the sequencers' clocks are ahead of venue time ([MG1](MG1-the-cancel-timer-slept-through-an-outage.md)), and queries date the timeline by them. If the clocks later agree on an earlier time than that date, it is moved back.
Dating it at `accept-time` would have declared real fills from before that step undone.

## Test

`LossNoticeTest.noDateEndsTheNoticeOfAKeyThatHasNotTradedSince`, and the core's `AfterAnOutageTest.aTimelineIsDatedByTheClocksUnlessTheyProveToHaveBeenAhead`.
