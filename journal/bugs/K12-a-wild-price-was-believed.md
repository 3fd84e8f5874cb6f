# K12: One wild price after a true jump was believed, and two in a row still are

Status: partly fixed.

## How it showed

One message straight after a confirmed jump turned a healthy account's $457,600 into $10,969.

## Cause

After a jump the index had a *pace*, and one message could move it by four steps.

## Fix

The pace is gone. No message takes the index more than a step beyond where another has been.

Feeds now check each other. While another feed's price is under 3 s old, no feed takes the index more than a step from it, by a jump or by a run of small steps, and the book is not trusted for as long as they
disagree. That also ended a second fault: a feed that was stuck, or up to a second late, cleared the doubt that the other had raised, and opened the book at the old price.

With a single feed no fix is possible. The core is a function of the sequence, and a feed that is wrong for some time writes the same records as one that reports a true jump which lasts that long. Whatever a rule does
with the one, it does with the other, and a rule that follows neither lets every true gap bankrupt the fund.

## Test

`PricesTest.oneWildPriceStraightAfterATrueJumpMovesNothing` and `norDoesOneThatConfirmsAJumpGoBeyondIt` failed before. The test of a steep fall pinned the pace, and now pins a lag of exactly one message.
Five of the six cases of `TwoFeedsTest` failed before. `twoWildPricesFromOneFeedMoveNothing` has one sender, and is expected to fail. There is no separate reproduction.

## Cost

In a fall of more than a step at each message, the index is a message behind and is not trusted, so accounts on that book can only close. Bids at the true price are then out of a liquidation's reach, and
it deleverages at the last confirmed price instead. In a fall of a third in 12, 11 or 10 messages, a long of $4.8 million left the fund $18,819, $18,244 and $432 in penalties, where with bids it had left $21,704. A faster feed avoids all this.

Of two feeds that disagree, nobody knows which is right. So one broken feed keeps its books to closing orders, and can hold the index still, until the operator stops it; an alert says so. One that stops holds the other to a step for 3 s.

## Still open

On a venue with a single price feed, two wild prices in a row look like a true jump, so they move the mark and can have healthy accounts liquidated. No rule can tell them apart, so run two feeds: `PricesTest.twoWildPricesFromOneFeedMoveNothing`.
