# D31: A foreign relay kept a sequencer from catching up

Status: partly fixed.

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

## Review

A tester of the fix, on real processes, gave the relay a foreign stream that ended before the checkpoint. Without a quorum it could not halt. Two empty sequencers fetched all of it, and then refused every sound block for ever, so no leader came.

If no block has come for 3 s and a keeper has contradicted the last one, the fetch now starts again without the keeper that sent that one. That may be the sound one, so all are tried again whenever the rest bring nothing for as long.
`WrongRelayTest.norDoesItStayWhereThatRelaysStreamEnds` failed before.

By reading, the first tester saw that foreign segments could reach `stream-archive/` during such a fetch, as if they were the venue's. Fetched blocks now release no history, and are dropped if the fetch has to skip.
`StreamRefillTest.whatItFetchedOfAnotherHistoryIsNotArchivedAsOurs` failed before. The cost is a longer hole in that sequencer's archive when retention overtakes a sound fetch.

## Still open

A sequencer that is restarted while it fetches its stream from a relay with another history takes those files for its own until its log is replayed. It can archive them as the venue's history, and it refuses a sound `put-back` until its `stream/` has been moved aside.
`StreamRefillTest.evenIfItIsRestartedMeanwhile` shows the archiving, and the refusal is known by reading.
