# M12: One wrong price feed of three could set the mark, or stop liquidation

Status: partly fixed.

Found by: a tester of the rules and a review of the fix for K12, each on real processes.

## How it showed

- After 4 to 6 s without a quorum, a feed that had been outvoted at every price halved the mark. A healthy trader was liquidated, and the fund went from $1,000,000 to nothing.
- A feed whose clock was 6 s ahead kept the index stale beside two sound ones. Nothing was liquidated in a fall, and the fund lost up to $182,960.
- A feed that was stuck held the index still for a whole fall, because the two sound ones were more than a step apart. The fund lost $662,960.

## Cause

Opinions aged also while the venue could hear nobody, so the first feed to get through counted as alone. Its prices then made the others' waiting ones look overtaken. A price from the future ended the index's life before any vote.
And of two opinions that differed only the later was used, which was always that of the feed that spoke most.

## Fix

A feed is believed alone only once it has been *speaking* alone, for 3 s or, where there were two others, 6 s. That covers a failover and their next prices. A pause in its own prices counts as a second at most, so it does not matter what kept
the others away. An overtaken price still counts as its feed's word, and an outvoted one overtakes nobody.

A price from the future discredits its own feed's last word, and ends the index only if no other feed has an opinion. If all clocks are ahead, as after an outage that the venue could not measure, the last of them still does.

Where no two of three agree, the index is the middle price, which lies between the two sound ones whichever is wrong. The book is then not trusted, but liquidation goes on in both directions.

A review found three holes in that:

- Sound feeds that took turns over 3 s apart had no opinions and never spoke alone, so after a jump the index stood still for good. Such a price now confirms the jump of the feed before it.
- A quick wrong feed overtook sound ones that were over a second late, whenever one of their words had just grown too old to outvote it. A feed's price that leaves the index in doubt now overtakes nobody, unless that feed is alone.
- Time spoken alone before an outage counted after it, which cut the wait to as little as 2 s. It now starts again when all fell silent together for over a second. That was first 3 s, until the same tester got through with an outage of 2.5 s.

## Test

The cases of `BrokenFeedTest` from `norSetTheMarkByBeingFirstAfterAnOutage` to `oneThatIsStuckDoesNotHoldTheIndexBetweenTwoThatDiffer` failed before, but for `butIfAllClocksAreAheadTheIndexIsStale`, and so did `TwoFeedsTest.butAnOutageLeavesNeitherAlone`.
`TwoFeedsTest.oneThatHasStoppedHoldsTheOtherBackForThreeSeconds` let its 3 s pass with no record at all, which is an outage. The other feed now speaks meanwhile, and the limit is checked to the nanosecond as before. `oneOfTwoDoesNotHoldUpLiquidation` needed the same change to go on showing its loss.
For the review's holes, `slowFeedsThatTakeTurnsConfirmEachOthersJump`, `norByHavingSpokenAloneJustBeforeAnOutage` and two rows of `evenIfTheirWordsGrowOldBeforeTheNext` failed before. On real processes none of the review's scenes then cost the fund anything.

On real processes, six outages then moved nothing, and the fast clock cost the fund nothing. Beside the stuck feed it lost $9,183: that fall is too steep for feeds that speak every 2.8 s, and cost $22,346 with no wrong feed at all.

## Cost

The rules change in both versions, so the histories were recorded again, and data and snapshots have format 4. If two feeds of three die together, the third is held to a step for 6 s instead of 3, and for longer if it sends less than a price a second.
Beside a stuck feed, in a fall so steep that the sound ones disagree, the index follows the older of those.

Starting the count again after a second's pause made another case worse. If two feeds stop in a fall of 0.5% a second and the third sends only every 2.9 s, the mark stands still for 23 s instead of 18, and the fund paid $125,000 instead of nothing.
We kept it, because the bug that it mends takes one wrong feed and a short outage, and cost the whole fund and a healthy account.

Two things have not been tried: ageing a word from its arrival and not from its observation, and counting time spoken alone by the venue's own ticks and not by the feed's prices. A tester of the last fix found the second and third case below.

## Still open

Three feeds protect the fund only if they are prompt and send about a price a second. A quick wrong feed can hold the index still beside sound ones that are over 1.5 s late, or set the mark after an outage if their period and lateness add up to over 3 s; and a slow feed that outlives two others is not believed for up to 23 s.
Each can cost the fund money, and the second can have a healthy account liquidated: `BrokenFeedTest.orBeforeTheOthersNext`, `evenIfTheSoundOnesWereALittleLate` and `aSlowFeedThatOutlivesTwoOthersIsBelievedWithinTenSeconds`.
