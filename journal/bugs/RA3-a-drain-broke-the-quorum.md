# RA3: A drain broke the quorum

Status: fixed.

Found by: a test of the consensus on real processes.

## How it showed

The two followers could not reach each other. The leader was "ready to stop", and without it nobody led.

## Cause

The check counted members that are ready, which a follower is while it hears the leader.

## Fix

Each sequencer reports the voters that it has missed, as `out_of_reach`. A sequencer stays unless one of the rest reaches a majority.

## Test

`StopSafetyTest.aSequencerStaysWhileTheOtherTwoCannotReachEachOther`.

## Cost

None. There is still no alert for such a link.
