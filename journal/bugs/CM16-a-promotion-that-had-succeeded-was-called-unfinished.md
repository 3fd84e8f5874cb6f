# CM16: A promotion that had succeeded was called unfinished

Status: fixed.

Found by: the full build at 1a96a5af.

## How it showed

With one of three sequencers down, `promote` failed with "only 1 of the 3 sequencers can take over". The other had answered "it hears a leader".

## Cause

The command promotes one sequencer first, and then asks all. The logs show that the second voted for the first while it was still working on that request. It then refused because of the promotion's own leader.

## Fix

After a refusal, the command waits briefly for a leader in the promotion's timeline, and otherwise asks once more. It still waits until that timeline's first record is committed.

A first fix looked for that leader only once. The next full build failed in the same way, with two sequencers that had fetched the leader's checkpoint in the middle of the request.

## Test

`TroubledPromotionTest.aSequencerThatSleptThroughAMoveTakesPartInAPromotion` and `aSiteThatHasTheLeadButNotTheWitnessesTakesOverAndLosesNothing` each failed by this. `CommandRacesTest.aPromotionSucceedsAlthoughTheOthersRefuseItForHearingItsOwnLeader` forces the race.
