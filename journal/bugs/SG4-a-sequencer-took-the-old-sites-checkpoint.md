# SG4: A sequencer that had missed a promotion took the old site's checkpoint, and never became ready

Status: fixed.

Found by: the table of commands' faults, on its first whole run ([770](../770-two-tables-of-faults.md)).

## How it showed

One of the standby's sequencers was down during a promotion, and started together with the old site. It said "catching up with the leader" for ever, so the venue had no spare.

## Cause

Members choose checkpoints by index alone. A promotion's index lay just beyond the standby's own logs, which end where they last were members: 69,387 here. The old site's checkpoint at 69,413 therefore passed for a later one, and the leader's log could never continue it.

## Fix

A promotion's index now leaps beyond every log of the old history, as those of a restore and a put-back do.

Judging a fetched checkpoint by its term was rejected. It would not help a member whose own checkpoint is beyond the promotion's index.

## Test

`TroubledPromotionTest.aSequencerThatMissedThePromotionTakesNoCheckpointFromTheOldSite`.
