# KO1: A promotion that was never finished kept a new disk out, and blocked every move

Status: fixed.

Found by: the outside test of the mended promotions.

## How it showed

`promote` was killed after its first sequencer, and the main site came back and traded on. Every node was ready. But a follower with a new disk never became ready, and `move` waited for ever.

## Cause

Nothing ended that sequencer's checkpoint, which passed for the best log, nor the term that its two peers had taken from it.

## Fix

Such a sequencer is not ready. It halts, and starts empty, once for 5 s the old site has gone on and all its own site's other sequencers have answered that their logs lack the promotion. One that has any input of the new timeline never does so.

## Test

`ReturningSiteTest.aPromotionThatReachedOneSequencerEndsByItself`.

## Cost

Until a dead sequencer of the standby answers again, the others stay as they are.
