# M12: One wrong price feed of three could set the mark, or stop liquidation

Status: fixed from cluster version 7. No request makes a perpetual with one feed or two any more. One that an earlier release has made [takes only closing orders](UL17-only-a-command-kept-few-feeds-out.md), and does not believe a lone feed.

Found by: a model's test of the rules and a review of the fix for K12, each on real processes.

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

We wrote down [what is wanted](../../docs/solvency.md#what-three-feeds-guarantee), and made [the rule](../../docs/rules/perpetuals.md#prices) anew from that.

- **The index goes only as far as two feeds have gone,** and is only as new as the older of the two words. No feed overtakes another.
- **A word has its vote for 6 s from its arrival,** or 3 s if the book has had only two feeds. The latest word keeps it until the index has caught up, so feeds may be as slow as they like.
- **One feed of three is never believed alone.** Only an operator can say that the others are gone, by disabling their sessions.

Our first version still believed a feed that had spoken alone for 6 s, counted afresh after any sign of an outage. A test twice had a wrong feed empty the fund all the same, with stock clients. While two witnesses were paused, the sequence
went on but the front end stopped reading the busier, sound feeds. And after 50 s without a quorum, their backlogs took longer to clear than the wrong feed's. Each further sign would have had another hole:
the core is a function of the sequence, and a wrong feed beside two that cannot be heard writes the same records as a sound one that has outlived them. A rule must believe both or neither, and we chose neither.

A second test robbed the fund at a new listing, where the wrong feed was the first to speak and so the only one. A feed that is one of three on any book is now alone on none: `BrokenFeedTest.norSetTheMarkOfANewListing`.
The same test disabled two sound feeds because they had dropped one book, which handed all the others to the wrong one. The runbook now has another step for that.

A third test robbed it at a listing again. A book keeps three words, so beside a fourth feed the wrong one had only to keep quiet until its own was pushed out. The venue now asks only whether some book keeps the words of two others:
`BrokenFeedTest.norByKeepingQuietBesideAFourth` and `norByNeverHavingSpokenBesideTwoThatHave`, which failed before.

A fourth test had a spare push out a sound feed's word instead. Once the operator disabled the spare, the book seemed to have two feeds, and the wrong one was soon alone. A book that has had three words now keeps three while there are
enabled feeds to fill the place, the last perhaps with a word that is nobody's opinion: `BrokenFeedTest.norOnceSparesHaveComeAndGone`, which failed before. `ManyFeedsTest` compares the core with the model on six feeds.

The last of two feeds is still believed after 3 s, since two [cannot protect the fund](K12-a-wild-price-was-believed.md) anyway. That count starts again if the sequence has stood still, or the feed has paused for longer than is its habit.

A feed counts only once it has spoken. We tried to count the enabled sessions of the kind PriceFeed instead, and to let no feed be alone while there are three. That stops a wrong feed which is the first ever to speak.
But a session does not say which books it serves. Three feeds that each have books of their own, or one with two spare sessions, were then never believed, and nothing was liquidated in a fall of 14%:
`BrokenFeedTest.butThreeFeedsThatEachHaveBooksOfTheirOwnAreBelieved`. Until a second feed speaks, such a venue writes the same records as one with a wrong feed of three. The count also changed both recorded histories, so we did not keep it.
A fix needs the operator to say how many feeds a book has, which is a new field and a new format.

A price from the future discredits its own feed's last word, and ends the index only if no other feed has an opinion. If all clocks are ahead, as after an outage that the venue could not measure, the last of them still does.

## Test

`FeedGuaranteesTest` draws periods, lateness, clocks, outages, silences of up to 90 s, deaths and seven ways of being wrong, and checks the guarantees after every record of a real core. Both its cases fail under the old rule.
It passes 20,000 seeds, of which the build runs 300. It showed a hole in our first draft, which is `BrokenFeedTest.norByAgreeingWithAWordFromBeforeIt`.

The search for theft now plays each siege with three feeds too, one of them the thieves'. Under the old rule all 24 of the build's sieges then robbed the fund.

Two of the three cases of `BrokenFeedTest` that were expected to fail pass. That of the slow survivor passes with the operator's step, and is still expected to fail without. It let its time pass with no record at all, which is an outage, and now has a running venue's ticks.
Two tests that pinned a wrong feed's move of one step now ask for none.

Two other tests ask less than they did, because the rule now does. `whicheverFeedsSurviveAreBelieved` gives the last feed of three the operator's step, and `theLastOfTwoIsBelievedInTheEndThoughTheSequenceStallsBeforeEachOfItsPrices` no longer plays three feeds.
The expected failure below stands for both.

On real processes, none of the scenes with late feeds, feeds that take turns or outages cost the fund anything. Where two feeds of three stopped and no operator acted, the mark stood still for the whole of a fall of 14%,
which is more than that long could bear. Nothing was found in 400 sieges.

## Cost

The rules change in both versions, so the histories were recorded again, and snapshots have format 5.

The index is as late as the second quickest feed, where it used to follow the quickest. While the last of two waits to be believed, it stands still, where it used to go on for a step. After an outage it grows older until a second feed is back,
so a short timeout can run out. An operator's price lasts only until two feeds have spoken. A feed that is retired must have its session disabled, or it still counts among a book's three.

An enabled session that never speaks takes the place of a disabled feed. So disabling one feed of three then leaves three, and the last of the other two is not believed until the operator disables one more.
Once both others are disabled, with one such session the last feed is believed 3 s later than without; with two, only when one of those is disabled too.

Once one book has two feeds, no other feed is believed by itself anywhere. So a book with a single feed of its own then stands still and raises the alert until it has a second session, and so does one whose other feeds were disabled:
`BrokenFeedTest.soABookBesideTwoOtherFeedsNeedsTwoSessionsOfItsOwn`. That changed neither recorded history, but history in which such a feed was believed would replay differently.
So would some from before the first fix for new listings. Data therefore has format 6, and a node refuses 5 (`NodeCommandTest.everyKindOfNodeRefusesAnotherReleasesData`). Snapshots are read as before.

## Declared feeds

Two holes were left, because the venue learnt of its feeds by hearing them. A wrong feed that spoke first was alone, and disabling two stopped feeds left the third alone. The feeds and their quorum are now declared, and only `set-feeds` changes them ([journal 240](../240-declared-price-feeds.md)). Without a quorum a perpetual takes only closing orders, and an alert pages. A move in that time can still cost the fund, as [the guarantees](../../docs/guarantees.md) say.

The tests are `BrokenFeedTest.norByBeingTheFirstEverToSpeak` and `DeclaredFeedsTest`. Each siege with three feeds now ends with the thieves' feed outliving the other two.

No rule can make so few feeds safe. Without a quorum, the sequence has no true price for any rule to act on, and a lone feed that is wrong writes the same records as one that reports a true jump. `PricesTest.norDoThoseOfABooksOnlyFeed` is expected to fail.

## The option is gone

`--allow-fewer-feeds` and the Java client's argument for it are removed. `VenueCommandsTest.aPerpetualOpensOnlyOnceAQuorumOfItsDeclaredFeedsHasSpoken` checks that neither a listing nor `set-feeds` takes fewer than three.
The runbooks no longer offer to trust the last feed. An operator sets the price by hand, which keeps the book to closing orders.

A book from an earlier release used to keep its feeds for good. Now `cluster-version --activate 6` is refused, naming the books, until each has three or none. `MigrationTest` checks that on a venue of release 0.2.0, whose perpetuals have one.
To treat such a book as having no quorum instead would have frozen its mark in the middle of an upgrade, which costs the fund too.

## The field is gone from the wire

A program that wrote its own requests could still set `allowFewerFeeds`. A front end now sequences it as No (`UnsafeRequests`), so every core rejects the request with `TooFewFeeds`, under every cluster version. `UnsafeRequestsTest` checks that.

A condition in the core would have held only from version 6. It would also have changed the workload of every fault test, since the benchmark, the outsider and the core's scenarios price their perpetuals from one session.
So a front end leaves the field alone under `--fault-injection`, which no real venue has. The outside reproductions MG3, KN1 and CO5 list such a book, and now need their venue started with that option.

An administrator can still feed three sessions from one source. No rule can see that.

## A lone feed from an earlier release

`cluster-version` refuses to go beyond version 5 with such a book, but a program's own `SetVersion` does not. Under version 7 its lone feed is now treated like the last of three: it can make a price suspect, and only an operator can set the index.
That freezes the mark until an operator acts, which we had declined before. It is the choice that the venue already makes whenever one feed is left, and the command never leads there. Two feeds move an index only together, so one of them can hold it still, but cannot have anybody liquidated.

`IntoVersionSevenTest.aLoneFeedFromBeforeItCannotMoveTheMark` failed without that. `PricesTest.norDoThoseOfABooksOnlyFeed` is still expected to fail, for a book that only `--fault-injection` can make.
