# SE2: A leader that had yet to replay its log began a needless timeline

Status: fixed.

Found by: a test that forces the races of a promotion.

## How it showed

A member was restarted without its stream, and was elected while both peers had run on. It began a timeline, which ends every deadline and price.

## Cause

A leader took a promotion to be under way whenever its stream ended before its newest timeline.

## Fix

It does so only if its checkpoint is a promotion's and its log has no input after that.

## Test

`EarlyLeaderTest.oneThatHasYetToReplayItsLogBeginsNone`. `aPromotedOneBeginsItsTimelineAlthoughItsPeersAreStillInTheOld` forces the race for which the rule was made.

## Cost

None.
