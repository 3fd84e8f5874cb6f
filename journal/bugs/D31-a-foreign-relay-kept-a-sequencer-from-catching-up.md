# D31: A foreign relay kept a sequencer from catching up

Status: fixed.

Found by: a tester of the fix for R29, on real processes.

## How it showed

A follower that had lost its disk fetched the stream from a relay with another cluster's disk, found the wrong digest at the checkpoint, and fetched it from there again, 180 times. Nothing was lost, but the venue had no spare sequencer for 40 s.

## Cause

`StreamRefill` began each attempt with the same keepers in the same order.

## Fix

A keeper whose block at the checkpoint has the wrong digest is left out of the later attempts.

## Test

`WrongRelayTest.anEmptySequencerFetchesItsStreamFromThatRelayOnlyOnce`, which failed before.

## Cost

None. The stream is still fetched once in vain from each such relay that comes first.
