# M8, K13: A small order that never traded moved other people's money

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

A bid of $10,000 took $23,439 from a bystander at a delisting. An ask had a healthy account liquidated, at a loss of $33,778. A standing bid of $12,000 took $24,479 of funding in eight hours.

## Cause

The book's premium was part of the mark. It needed only orders worth `impactNotional`, however large the positions that paid for it.

## Fix

The mark is the index. The premium sets only the funding, and needs orders that are also worth a twentieth of the open interest.

K13 named two more things, which stay as stated rules in [solvency.md](../../docs/solvency.md#where-this-ends). A hedged pair that waits at full leverage gains from a true gap: no venue can tell it from two
strangers, and only margin for the largest gap would prevent it. With an empty fund, deleveraging takes profits on the books on which the bankrupt account lost, which it can choose.

## Test

`PricesTest.noOrderMovesTheMark` and `norCanAnOrderThatIsSmallBesideTheOpenInterest` failed before. The reproduction says "gone". The older tests of the premium in the mark now judge the funding, to the unit, and
the one for its dying away is gone with it. The worked example has the new mark. In `PerpetualTest` a bid that was meant to end the visit to the book is larger.

## Cost

Rules: a book that has less than a twentieth of its open interest beyond the index pays only the interest, so funding pulls a thin book less towards its index.
