# L16: Five checks that journal 191 admits were made weaker

Status: partly fixed.

## How it showed

[Journal 191](../191-the-evidence-for-the-first-design.md) lists them.

## Cause

Each followed a change of the system.

## Fix

| Check | Now |
|---|---|
| A flipped bit in the index of orders is found | Back, as a demand on the scrubber, since a mass cancel no longer reads the whole index. It failed, which was [P9](P9-idle-damage-to-an-index.md), and passes since that was fixed |
| Later readiness excuses more | A recovery has a time limit ([L11](L11-a-recovery-had-no-time-limit.md)) |
| The theft search allows an atom in each fill of a liquidation on a fractional book | Not restored. The rules round against the taker, so the old claim was never true |
| `put-back` asks less of the slicing attack | Not restored. The gain that the first form looked for is not known to exist, and its failure stands |
| `TwinReplicaTest` does not ask that a later gateway listens at every instant | Gone with the first design: a front end's twin no longer stands down, and both must serve |

## Test

`OrderIndexTest.noFlippedBitSurvivesARoundOfScrubbing`.

## Cost

None.

## Still open

Two checks of the search for theft stay weaker than their first drafts, by an atom a fill and by one gain that is not known to exist. No bug of the venue is known to hide behind them, so there is no test to fail.
