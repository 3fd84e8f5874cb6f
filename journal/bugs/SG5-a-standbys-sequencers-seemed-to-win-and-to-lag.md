# SG5: A standby's sequencers seemed to win elections, and to be ready far behind

Status: fixed.

Found by: the outside test of the operator's tools, as two leads.

## How it showed

After a move, a sequencer that was no member logged "stood in term 1: WON". `status` also showed the old site's sequencers as ready, and thousands of records behind.

## Cause

Neither was a fault of consensus. The line came from the throwaway group of one in which every sequencer rehearses leading at its start. And a sequencer that stands by follows its site's relays, while its own stream stays where it was.

## Fix

A lone voter logs no round. `status` says that the sequencer stands by, and shows no lag for it.

## Test

`TroubledPromotionTest.aSequencerThatMissedThePromotionTakesNoCheckpointFromTheOldSite` checks both.
