# K12: One wild price after a true jump was believed, and two in a row still are

Status: fixed, with a stated limit.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

One message straight after a confirmed jump turned a healthy account's $457,600 into $10,969.

## Cause

After a jump the index had a *pace*, and one message could move it by four steps.

## Fix

The pace is gone. No message takes the index more than a step beyond where another has been.

Feeds now check each other. While another feed's price is under 3 s old, no feed takes the index more than a step from it, by a jump or by a run of small steps, and the book is not trusted for as long as they
disagree. That also ended a second fault: a feed that was stuck, or up to a second late, cleared the doubt that the other had raised, and opened the book at the old price.

A review found what that check costs. A wrong feed could now hold the index still, and liquidation with it, even against two sound ones. In a fall of 1% a second, a long of $4.8 million cost the fund:

| Beside | The wrong feed | Without the check | With it |
|---|---|---|---|
| One sound feed | Is stuck for 14 s | $240,000 to $288,000 | $384,000 |
| One | Is wild for 14 s | 0 if it speaks first in each second, else $240,000 | $384,000 |
| One | Sends one wild price and stops, and there are no bids | 0 | Up to $48,000 |
| Two | Is wild for 14 s, and speaks before each | 0 | $240,000 |

The last row is mended: two feeds that agree now outvote a third, whose price does not even become suspect. The check stays for two, since the old bug was worse. Without it the same wrong feed could put
the mark anywhere at any time, and have healthy traders liquidated. With it, harm needs a true move of about a margin before the operator answers the alert.

With two feeds, the rest cannot be mended. A wild feed beside a sound one that falls writes the same records as a sound feed that reports a jump beside a thief who walks the price down. Only the first may liquidate.
A feed that has stopped looks like one that is slow, and less than 3 s would leave a thief alone after every failover.

With a single feed no fix is possible. The core is a function of the sequence, and a feed that is wrong for some time writes the same records as one that reports a true jump which lasts that long. Whatever a rule does
with the one, it does with the other, and a rule that follows neither lets every true gap bankrupt the fund.

## Test

`PricesTest.oneWildPriceStraightAfterATrueJumpMovesNothing` and `norDoesOneThatConfirmsAJumpGoBeyondIt` failed before. The test of a steep fall pinned the pace, and now pins a lag of exactly one message.
Five of the six cases of `TwoFeedsTest` failed before. `twoWildPricesFromOneFeedMoveNothing` has one sender, and is expected to fail. Four of the five cases of `BrokenFeedTest` with three feeds failed before the vote. There is no separate reproduction, and the search for theft has only one sender of prices.

## Cost

In a fall of more than a step at each message, the index is a message behind and is not trusted, so accounts on that book can only close. Bids at the true price are then out of a liquidation's reach, and
it deleverages at the last confirmed price instead. In a fall of a third in 12, 11 or 10 messages, a long of $4.8 million left the fund $18,819, $18,244 and $432 in penalties, where with bids it had left $21,704. A faster feed avoids all this.

Of two feeds that disagree, nobody knows which is right. So one broken feed keeps its books to closing orders, and can hold the index still, until the operator stops it; an alert says so. One that stops holds the other to a step for 3 s.
With three, the first report of a true jump is outvoted, so the book is trusted at the old price until a second comes. [M12](M12-one-wrong-feed-of-three.md) has more ways in which one of three did harm, and the rule that has since replaced this one: no feed takes the index beyond another at all.

## Declared feeds

One feed cannot be checked and two cannot be arbitrated, but nothing stopped a venue from running that way. A listing now declares its feeds, and a perpetual is refused fewer than three unless the operator passes `--allow-fewer-feeds`. `./meridian up` runs three. The limit is stated in [the guarantees](../../docs/guarantees.md), and [journal 240](../240-declared-price-feeds.md) has the design.

The tests are `DeclaredFeedsTest.aPerpetualHasFewerThanThreeFeedsOnlyIfTheOperatorSaysSo` and `PricesTest.twoWildPricesFromOneFeedMoveNothing`, which now declares three feeds.
