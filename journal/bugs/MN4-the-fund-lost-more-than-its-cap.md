# MN4: The fund lost more than its cap

Status: fixed in part, from cluster version 7. A short position from before that, or from a bust, can still lose more than the cap.

Found by: a tester of the core and its money, on real processes.

## How it showed

With a cap of 1,000 USD and a gap of 30%, the fund lost 2,436 USD on a position that its account had taken over.

## Cause

The account took over at the book's full leverage, and the fund paid its shortfall like anybody's.

## Fix

It pays the whole value of what it takes, so no fall can bankrupt it. If a short does, it is deleveraged as if the fund were empty. Deleveraging alone would not have been enough, since the winners can pass their positions on first.

That left three ways beyond the cap, which are closed too. The account takes over no short position, since no payment covers its loss. A lower cap leaves the value of its positions in it, where it used to leave their margin. And staff can only close its positions.

It can still hold a short position from before version 7 or from a bust, and staff can spend its money on a spot book.

## Cost

A cap takes a tenth as much as it did, on the default terms. In a steep rise only firms take positions over, so a venue without any deleverages sooner.

## Test

`NoGiftsTest.noFallBankruptsTheFundsAccount` and the three tests after it, and `IntoVersionSevenTest.aShortPositionThatTheFundTookBeforeItCostsTheOtherSideAndNotTheRestOfTheFund`.

A lead that nobody has tried: a closing order of the fund that rests may open a short position, if the fund's long one is deleveraged meanwhile.
