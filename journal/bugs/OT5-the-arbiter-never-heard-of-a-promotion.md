# OT5: The arbiter did not heed a promotion

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

West was promoted with two of its three sequencers. The arbiter stayed a voter of the old seven, and elected east when that link came back. Both sites confirmed orders.

## Cause

The arbiter did hear, since a promoted sequencer hangs up and is greeted anew. But a promotion that has not begun counts only once most sequencers "of the other site" have it, and for the arbiter those were all six. It never greeted again to see the timeline begin.

## Fix

The majority is that of any one other place. The arbiter is also fenced from before the end of history is chosen. See [1600](../1600-one-history-for-the-plan-and-the-promotion.md).

## Test

`ForksTest.anArbiterIsSupersededByAPromotionThatMostOfOneSiteHaveTaken` and `DisasterTest.anOldSiteThatReachesTheArbiterAgainElectsNobodyDuringOrAfterAPromotion`.

## Cost

None.
