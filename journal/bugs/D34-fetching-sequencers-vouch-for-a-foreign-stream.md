# D34: Sequencers that fetch their stream vouch for it before it is proved

Status: fixed.

Found by: a model's test of the fixes for D31 and R32, on real processes.

## How it showed

Two followers restarted with their Raft logs but without `stream/`, and both fetched it from a relay with another cluster's disk. An empty relay took 18,100 of those records on their majority.
It halted 0.2 s later, when one of the two started again from a sound keeper. No client was shown a wrong answer, but with a real history the fetch takes minutes, and replicas and `replay` could read that relay meanwhile.

## Cause

`Applier` reported the voters whenever its Raft log was trusted, and it serves fetched blocks at once. Only the checkpoint's digest, at the end of the fetch, proves them.

## Fix

A first fix took the vote away during a fetch. Nothing on disk marked the fetched blocks, so after a restart the member vouched for them.

Now they wait in `incoming/`, which nobody reads and a start empties ([210](../210-timelines.md)). And a sequencer has no vote at relays until its stream has been matched with its checkpoint and has reached the input of a live leader.

## Test

`ReadinessTest.norAfterARestartWithFetchedBlocksBeyondItsCheckpoint`, which was expected to fail, the three cases before it, and `LostVoteTest`.
