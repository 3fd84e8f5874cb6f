# OT8: `recover` overlooked a relay of the old site

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

The plan ended before a deposit that a relay of the lost site held, and said that nothing was lost.

## Cause

The planner and the promotion each took only the site's own relays and the arbiter, and the planner counted only `certified` as seen.

## Fix

A promotion takes from every relay and sequencer that answers. The planner asks the sequencers for their plan, and names as lost whatever any other node has beyond it. See [1600](../1600-one-history-for-the-plan-and-the-promotion.md).

## Test

`DisasterTest.aStandbyThatIsBehindTakesWhatTheLostSitesLastNodesHold`, `FurthestKeeperTest` and `PlannerTest.aPromotionEndsWhereTheSequencersSayAndWhateverAnotherNodeHasBeyondIsLost`.

## Cost

`recover` waits up to 3 s more for nodes that neither answer nor refuse, and its question is in the audit trail.
