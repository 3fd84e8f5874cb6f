# 081: Traffic that keeps its shape without watching the book

**Problem.** A workload asks for three things at once: a mix, books of a steady size, and aggressive orders that cross two
levels on average. Easy traffic flatters a matching engine, and it is easy to make by accident: books that drain, or sweeps
that stop at the first order.

**Options** (reasoned).
- *Each load process follows the feed* and sizes a sweep from the book. That is 300,000 more messages a second for each of
  twelve processes, and the book is stale by the time the order arrives.
- *A fixed size.* The levels crossed then depend on `book_levels`, the skew and the mix in ways nobody can predict.
- *Feedback from the traders' own fills.* Each sweep raises the size by 0.2%, and each level crossed lowers it in proportion.

**Choice.** Feedback, and the same for the books' size: beyond 2%, limit orders and cancels stand in for each other.

A million orders within 200 ticks put hundreds on each level of a busy book, which no sweep of a sensible size gets through.
But the mix places 5.5% more orders than it cancels, and those must trade, so a traded book has a thin zone around the mid where
about that share lands. The opening books are built with that zone already empty.

| Measured | Asked | `spot.toml` | `selloff.toml`, first try | `selloff.toml` now |
|---|---|---|---|---|
| Limit, cancel | 0.44, 0.385 | 0.440, 0.384 | 0.689, 0.148 | 0.523, 0.302 |
| Levels a sweep | 2 | 2.00 | 1.96 | 1.99 |
| Resting orders at the end | 100% | 98% | 93% | 98% |
| Fills per request | | 0.08 | 0.48 | 0.22 |

**What failed.** In the first sell-off the falling price ran over the bids, each of which took a new sell with it. The
shortfall turned cancels into limit orders, half of those were bids, and they were run over too, so the correction fed
itself. Now refills go on the side that the price is leaving, and a tick is a larger part of the price, so that 15% is 600 to
1,200 ticks and not 1,500 to 3,000. The last column's run was overloaded at first and shed 0.5% of its orders.

**What remains.** A moving price still costs the mix eight points, and a steep move on a small market more. About three of
them cannot be avoided: the opening bids are all traded and must be replaced. The report says what was really sent.
