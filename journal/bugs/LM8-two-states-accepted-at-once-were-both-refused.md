# LM8: Two states that were accepted at once were both refused

Status: fixed.

Found by: `LostDisksTest.ofTwoStatesThatAreAcceptedAtOnceOneIsRefused`, once other changes had shifted the simulator's schedule.

## How it showed

`accept-state` was given at two replicas at once, and both refused it. Nothing was lost, and the operator could have given it again.

## Cause

The replica with the lower ID asks again until its rival has given way, but it asked only three times. All three surveys could end before the rival's one had.

## Fix

It asks for up to 2 s.

## Cost

If a replica with a higher ID has only just fallen silent, the refusal takes 2 s.

## Test

That test, unchanged.
