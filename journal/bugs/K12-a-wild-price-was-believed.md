# K12: One wild price after a true jump was believed, and two in a row still are

Status: partly fixed.

## How it showed

One message straight after a confirmed jump turned a healthy account's $457,600 into $10,969.

## Cause

After a jump the index had a *pace*, and one message could move it by four steps.

## Fix

The pace is gone. No message takes the index more than a step beyond where another has been.

Two wild prices in a row are still believed. From one feed they are the same bytes as a true jump, so no rule can refuse the one and follow the other. It would take prices from independent feeds, and a venue that runs them.

## Test

`PricesTest.oneWildPriceStraightAfterATrueJumpMovesNothing` and `norDoesOneThatConfirmsAJumpGoBeyondIt` failed before. The test of a steep fall pinned the pace, and now pins a lag of exactly one message.
`twoWildPricesFromOneFeedMoveNothing` is expected to fail. There is no separate reproduction.

## Cost

In a fall of more than a step at each message, the index is a message behind and is not trusted, so accounts on that book can only close. Bids at the true price are then out of a liquidation's reach, and
it deleverages at the last confirmed price instead. In a fall of a third in 12, 11 or 10 messages, a long of $4.8 million left the fund $18,819, $18,244 and $432 in penalties, where with bids it had left $21,704. A faster feed avoids all this.

## Still open

Two wild prices in a row from a price feed look like a true jump, so they move the mark and can have healthy accounts liquidated: `PricesTest.twoWildPricesFromOneFeedMoveNothing`.
