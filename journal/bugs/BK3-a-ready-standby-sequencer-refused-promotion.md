# BK3: A standby sequencer was ready, and yet refused a promotion

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

A sequencer was down during a move, and came back ready. When its site was to be promoted, it said that by its log its site was the venue already.

## Cause

Nobody feeds the log of a member that has been removed, so that still named the old members.

## Fix

The log no longer counts against a sequencer that stands by, since that has heard a later leader at the other site.

## Test

`TroubledPromotionTest.aSequencerThatSleptThroughAMoveTakesPartInAPromotion`.

## Cost

None.
