# D31: A foreign relay kept a sequencer from catching up

Status: fixed.

Found by: a model's test of the fix for R29, on real processes.

## How it showed

A follower that had lost its disk fetched the stream from a relay with another cluster's disk, found the wrong digest at the checkpoint, and fetched it from there again, 180 times. Nothing was lost, but the venue had no spare sequencer for 40 s.

## Cause

`StreamRefill` began each attempt with the same keepers in the same order.

## Fix

A first fix left such a keeper out of later attempts. Fetched blocks still went straight into `stream/`, so a restart in the middle took them for the member's own, and could archive them.

Now a block outside the checkpoint's timelines is refused as it arrives, and the rest wait in `incoming/` until the checkpoint's digest has proved them ([210](../210-timelines.md)).

## Test

`StreamRefillTest.evenIfItIsRestartedMeanwhile`, which was expected to fail. `WrongRelayTest.anEmptySequencerFetchesItsStreamFromThatRelayOnlyOnce` and `norDoesItStayWhereThatRelaysStreamEnds`.
`ForkedHistoryTest` kills sequencers as they fetch beside relays of any branch.
