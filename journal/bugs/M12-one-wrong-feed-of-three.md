# M12: One wrong price feed of three could set the mark, or stop liquidation

Status: fixed.

Found by: a tester of the rules and a review of the fix for K12, each on real processes.

## How it showed

- After 4 to 6 s without a quorum, a feed that had been outvoted at every price halved the mark. A healthy trader was liquidated, and the fund went from $1,000,000 to nothing.
- A feed whose clock was 6 s ahead kept the index stale beside two sound ones. Nothing was liquidated in a fall, and the fund lost up to $182,960.
- A feed that was stuck held the index still for a whole fall, because the two sound ones were more than a step apart. The fund lost $662,960.

Three rounds of patches each left a hole. Sound feeds that took turns froze the index. A quick wrong feed held it beside sound ones that were 1.5 s late, and still set the mark after an outage if they were 0.8 s late.
The last patch made a slow feed that outlived two others wait for 23 s, which cost the fund $125,000.

## Cause

One figure, the time of a price's observation, decided how old the index was, whether a feed still had a vote and which price had overtaken which. So a late feed looked dead, and a quick one could silence it.
And any one feed could set the index within a step of another's word, however old. After an outage, a feed that was stuck could thus open the book at the old price.

## Fix

We wrote down [what is wanted](../../docs/solvency.md#what-three-feeds-guarantee), and made [the rule](../../docs/rules.md#prices) anew from that.

- **The index goes only as far as two feeds have gone,** and is only as new as the older of the two words. No feed overtakes another.
- **A word has its vote for 6 s from its arrival,** or 3 s if the book has had only two feeds. The latest word keeps it until the index has caught up, so feeds may be as slow as they like.
- **A feed is believed alone** after it has spoken alone for that long. The count starts again if the sequence has stood still, or if the feed has paused for longer than is its habit.

Counting by the venue's ticks alone would not do, since they go on while the front ends are down. Nor would counting by the feed's own prices alone, since a slow feed looks like one outage after another.

A price from the future discredits its own feed's last word, and ends the index only if no other feed has an opinion. If all clocks are ahead, as after an outage that the venue could not measure, the last of them still does.

## Test

`FeedGuaranteesTest` draws periods, lateness, clocks, outages, deaths and seven ways of being wrong, and checks the guarantees after every record of a real core. Both its cases fail under the old rule.
It passes 60,000 seeds, of which the build runs 300. Seed 6,304 showed a hole in our first draft, which is `BrokenFeedTest.norByAgreeingWithAWordFromBeforeIt`.

The search for theft now plays each siege with three feeds too, one of them the thieves'. Under the old rule all 24 of the build's sieges then robbed the fund.

The three cases of `BrokenFeedTest` that were expected to fail pass. That of the slow survivor let its time pass with no record at all, which is an outage. It now has a running venue's ticks, and fails with those under the old rule.
Two tests that pinned a wrong feed's move of one step now ask for none.

On real processes, none of the scenes with late feeds, feeds that take turns, outages or a slow survivor cost the fund anything. The mark stood still for that survivor for 11.3 s.

## Cost

The rules change in both versions, so the histories were recorded again, and data and snapshots have format 5.

The index is as late as the second quickest feed, where it used to follow the quickest. While the last feed waits to be believed, the index stands still, where it used to go on for a step.
So if two prompt feeds of three die together in a fall of 0.5% a second, it stands for 6.3 s instead of 1.6 s, and the move meanwhile counts as one. In a fall of 1% a second that is more than the default maintenance margin.
That step was also what a wrong feed could move the mark by at any time, and no rule can give it to the one without the other.

During that wait, and after an outage until a second feed is back, the index grows older, so a short timeout can run out. An operator's price lasts only until two feeds have spoken.
