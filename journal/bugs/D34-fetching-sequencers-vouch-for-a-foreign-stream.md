# D34: Sequencers that fetch their stream vouch for it before it is proved

Status: open.

Found by: a tester of the fixes for D31 and R32, on real processes.

## How it showed

Two followers restarted with their Raft logs but without `stream/`, and both fetched it from a relay with another cluster's disk. An empty relay took 18,100 of those records on their majority.
It halted 0.2 s later, when one of the two started again from a sound keeper. No client was shown a wrong answer, but with a real history the fetch takes minutes, and replicas and `replay` could read that relay meanwhile.

## Cause

`Applier` reports the voters whenever its Raft log is trusted, and serves fetched blocks at once. Only the checkpoint's digest, at the end of the fetch, proves them.

## Fix

None has been tried. Reporting no voters during the fetch is a start, but relays hear of that up to 100 ms after the first blocks, so their links would have to be closed too.
A sequencer that restarts in the middle of such a fetch would still take the files for its own until its log is replayed, and could archive them as history.

## Test

`ReadinessTest.itHasNoVoteAtRelaysWhileItFetchesItsStream` is expected to fail.

## Still open

If most sequencers have lost `stream/` but not their Raft logs, and fetch it from a relay with another cluster's disk, an empty relay can take those records for the venue's until the fetch ends.
Replicas and `replay` could read them there, so stop a relay that the sequencers do not vouch for before starting such sequencers: `ReadinessTest.itHasNoVoteAtRelaysWhileItFetchesItsStream`.
