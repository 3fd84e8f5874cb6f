# 1241: Two invariants restored

## The problem

The mend of [HL1](bugs/HL1-market-orders-failed-at-high-leverage.md) reworded invariants 3 and 6 of [solvency.md](../docs/solvency.md) so that they gave less than release 0.5.0 had stated. Both old statements were true of 0.5.0, so there was no error to correct.

| Invariant | 0.5.0 | After journal 882 |
|---|---|---|
| 3 | Below initial margin, a close costs no more than the maintenance margin that it frees | It could also spend the initial margin that it freed, so a stop-loss at 100x could take all of the equity |
| 6 | A liquidation gives away at most two fifths of the maintenance rate | Or 1%, which at 100x is five times as much, and all that the account has |

## Options

| Option | Verdict |
|---|---|
| Keep the wider limits, and let the fund pay what lies beyond the old ones | That breaks invariant 7, and an accomplice's bid would collect it |
| Let each book or account choose | The default would be one of the two, and the invariant would have to name the other |
| **Go back to the old limits where the invariants speak** | Chosen |

An account that meets its initial margin keeps the wide budget, since invariant 3 says nothing about it and it still meets that margin afterwards. Below initial margin, a market close now gets the whole maintenance margin that it frees, where 0.5.0 gave it half.
At 100x that is 0.5% less the fee, so the stop-loss of HL1, whose bids were 0.4% away, still fills. Its liquidation does not reach those bids. It goes to [the backstop](1240-a-backstop.md), which costs the account at most 0.1% and the penalty.

This also ends the lead of [journal 1131](1131-leads-after-the-new-consensus.md) about `MarginReader.depth`, which had never counted beyond two fifths.

## What checks it

The search for theft holds every liquidation's fill to two fifths again. What was an event in it, a close below initial margin that leaves its account less healthy, now breaks the promise `KEEPS_HEALTH`.
Three scenes of `HighLeverageTest` and one of `PerpetualTest` asserted the wider limits, and now assert the old ones.
