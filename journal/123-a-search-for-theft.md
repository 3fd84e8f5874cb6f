# 123: A search for theft

**Problem.** In 57e8122 two accounts of $1,000 could withdraw $3,850,111, while the reference model agreed with every byte and money
was conserved. Both were written from the rules, and the hole was in the rules. We wanted a check that asks only whether anybody can
take money. [theft-search.md](../docs/theft-search.md) describes what was built.

## Options

| Option | What came of it |
|---|---|
| Random traffic with the invariants, or a fuzzer guided by coverage | Only reasoned about. A ratchet runs the same lines on every turn, so coverage gives it no reward |
| A solver over the rules | Only reasoned about. It would check a third copy of the rules and not the core |
| Keep the best plans by gain and by stepping stones, one for each combination of events | With M1's cause put back, 0 of 20 seeds reached unpaid margin of five times the group's money in 500,000 steps |
| The same, with a plan for each *shape* of account, rejected steps dropped, runs of few kinds of step, and recent progress preferred | 7 of 20. Chosen. The four changes were made together, so we do not know the share of each |

A turn of the ratchet has steps that gain nothing, and a plan cut at its peak lost them. Shapes keep them.

## What it found in the new rules

| Finding | How | What changed |
|---|---|---|
| A healthy account could not close a small position on a fractional book, since the order needed the slack on top of maintenance | 53 of the first 100 seeds | Margin carries the slack |
| A position of 333,333 tiers needed over 300,000 liquidations, one for each tier | One seed, after the index had fallen to a tick | Tiers end at 18 |
| A position worth more than `maxNotional` could not be closed by one order | By reading | Reduce-only orders are exempt |
| Rounding in a liquidation could leave an account that was worth 0 to 2 atoms an atom in debt | 14 of 120 seeds | The promise now allows an atom for each execution on a fractional book, and so does the judge |
| The fund's bound was false for maintenance rates above 25%. A lapsed buy hid behind a better bid, and came alive when the mark rose; the fund paid 5.4% of the position where it should have paid nothing | By hand, and confirmed by the judge | A harmless move is measured against the lower mark |

The search did not find the last one by itself, even in 20 million steps on those terms. It got as far as the hidden order.

After these changes, 100,030,022 steps (272 million judged records, 1.26 million episodes) found nothing, in three minutes on ten threads of
a busy machine. The fund's worst loss after a jump was 58% of its bound, which counts both sides of each position. Where the fund must lose
nothing, an account lost about 90% of its maintenance margin, as two fifths for the move and a half for an order predict.

An independent attack on that same commit then found faults that this search does not judge: ways to delay the real liquidator, a way
round the cover through spot, and deleveraging that took more than the bankrupt account owed. A search finds only what its promises name.

## After the attacks' fixes

The long search was run again on the amended rules, and failed twice before it passed.

| Rules | Result |
|---|---|
| As amended | Seed 263, after 67 million steps: the fund paid one atom in a harmless move. An account had two positions worth 150 atoms each and exactly half of its maintenance margin, and funding was rounded up on both |
| With a least margin of 10 atoms | Seed 145, after 39 million steps: a closing order left its account unhealthy, because closing part of a tiny position no longer freed anything |
| With an atom for each position in the threshold for deleveraging instead (`be25e60`) | Nothing in 100,031,409 steps (270 million judged records), in two minutes on 18 threads. The fund's worst loss after a jump was 56% of its bound |

We could have allowed the atom in the published bound. Changing the threshold kept the bound as it was, at the price of a slightly narrower meaning of *settled*.

## That it can fail

On the core of 57e8122, with default rates and still marks, in 500,000 steps a seed: 3 of 20 seeds left five times the group's money in margin
unpaid (M1), 8 overdrew the venue (M2), and all 20 withdrew a tenth more than was theirs (M3).

Thirteen faults were also put into the new core, one at a time, and the short search of `mvn verify` caught twelve. It missed orders that
lapse at the whole maintenance rate instead of half. Three of the twelve were missed at first. For those we added the promise that an order
leaves its account healthy, tightened the limit on open interest, and added a measure of positions closed in debt; that last fault is still
caught by only one seed of 36.

## Wrong guesses

- The first demonstrations of M1 and M2 cheated: one multiplied the index by twenty, and the other waited for a jump. They now use marks that
  never move.
- We expected M3's stated cause alone to yield a tenth of the group's money on the default terms. In 100 million steps the search took
  8.6% at most, so `put-back` failed. We do not know whether a tenth can be had: there the band is no wider than the initial margin, and the
  original attack drew its money from a liquidation that counted the fund as room. That one check was replaced by two, each still asking for a
  tenth: both causes on the same seeds, and the one cause on every seed whose marks stand still.
- Honest traders could deposit at first, and the best plan was to have them pay in and lose it.
- The search's clock ran with each record, so those 300,000 liquidations made the index stale, and it blamed the core for not settling.
