# UL6: Nothing fenced the arbiter during a promotion

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

An old site that reached the arbiter again while `promote` ran could confirm orders beyond the chosen end, and under `max_loss_ms` beyond the bound.

## Cause

The promotion only read what the arbiter had.

## Fix

`promote` first raises a fence at every sequencer that answers, and under `max_loss_ms` at every relay. A fenced sequencer takes no entry and gives no vote in the old history, and a fenced relay renews no lease. See [1600](../1600-one-history-for-the-plan-and-the-promotion.md).

## Test

`ForcedEndTest`, `DisasterTest.anOldSiteThatReachesTheArbiterAgainElectsNobodyDuringOrAfterAPromotion`, and `fence.pml` with `-DNO_FENCE` and `-DFENCE_IN_MEMORY`.

## Cost

After an interrupted command, the old site cannot use those nodes for up to two minutes. A fence ends by time, so an arbiter that loses its link to the promoted site before it has heard of the promotion is free again two minutes after the command has ended. That is then the case of [UL7](UL7-an-old-site-with-the-arbiter-trades-on.md).
