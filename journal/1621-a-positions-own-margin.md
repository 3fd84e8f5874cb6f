# 1621: An isolated position's own margin

**Problem.** An isolated pool had one sum of money for its position and its orders. A bid that never filled raised what the position could lose
([PU1](bugs/PU1-an-unfilled-bid-lifted-an-isolated-cap.md)), and the pool gave back whatever was above today's initial margin, so lower listed margins drained it
([MN10](bugs/MN10-lower-margins-drained-an-isolated-position.md)).

**Choice.** From version 7 a pool has `own`, for the position, and `reserve`, for the orders. `own` changes only by a fill or at its owner's request.
A close gives back its share of `own`, and needs no price for that. [The rule](../docs/rules/leverage.md#own-margin-from-version-7) has the formulas.

The other option was to keep one sum and work out the orders' part whenever it is needed. That part moves with the mark, so the position's would too.

**Cost.** A choice's row has 16 words instead of 8, and the footprint counts 224 bytes instead of 160.

**Wrong guesses.**

- *That the reserve could have a floor of half the orders' need.* That made pools with no position bankrupt on paper. Now only the maintenance margin that the
  reserve does not cover counts against the position.
- *That an order needs only the margin of its own quantity.* The theft search found fills that lifted the whole position into a higher tier, and fills at a
  price worse than the mark whose loss nobody had put up. Both are now reserved.
- *That giving back a share is exact enough.* Its rounding added up ([MN13](bugs/MN13-partial-closes-rounded-a-position-into-bankruptcy.md)).
- *That dividing the money is all that a change of version needs.* The two versions value orders differently, so healthy orders were cancelled both ways
  ([CE10](bugs/CE10-activating-version-7-cancelled-an-isolated-sell.md), [CE12](bugs/CE12-a-rollback-cancelled-an-isolated-bid.md)).
