# D34: Sequencers that fetch their stream vouch for it before it is proved

Status: partly fixed.

Found by: a tester of the fixes for D31 and R32, on real processes.

## How it showed

Two followers restarted with their Raft logs but without `stream/`, and both fetched it from a relay with another cluster's disk. An empty relay took 18,100 of those records on their majority.
It halted 0.2 s later, when one of the two started again from a sound keeper. No client was shown a wrong answer, but with a real history the fetch takes minutes, and replicas and `replay` could read that relay meanwhile.

## Cause

`Applier` reported the voters whenever its Raft log was trusted, and it serves fetched blocks at once. Only the checkpoint's digest, at the end of the fetch, proves them.

## Fix

A sequencer reports no voters, and so has no vote at relays, while it fetches its stream or another's checkpoint, and while its files end before its own checkpoint.
When that begins it closes its readers' links, since a new link starts with a status and an old one could bring blocks first. It still serves its blocks to other sequencers, which prove what they fetch.

The cost: such a sequencer no longer vouches for the sound history that it has. While most sequencers are fetching, no relay becomes vouched for or gets a block from them.

## Test

`ReadinessTest.itHasNoVoteAtRelaysWhileItFetchesItsStream`, the two cases after it, and `LostVoteTest`.

## Still open

Nothing on disk marks fetched blocks, so a sequencer that restarts in the middle of a fetch from a relay with another cluster's disk takes them for its own: it could archive them, and if they reach its own checkpoint's number it vouches for them until it hears of a commit.
A relay is misled only if most sequencers do that at once, so stop a relay that the sequencers do not vouch for before starting sequencers that must fetch: `ReadinessTest.norAfterARestartWithFetchedBlocksBeyondItsCheckpoint`.
