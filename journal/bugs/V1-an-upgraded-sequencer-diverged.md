# V1: An upgraded sequencer diverged

Status: fixed. It was never released.

Found by: listing every message that a node makes outside the core.

## How it showed

It did not. In a roll to the scratch release, the first sequencer replayed its log, found that a majority disagreed, and fetched a peer's checkpoint. That took 170 ms, and no test looked for the event `diverged`.
A timeline that began with one sequencer on each release and the third dead would have had no majority for its first block, and trading would have stopped.

## Cause

Each sequencer makes the record `TimelineStarted` from a Raft entry. Its header named the binary's own schema, and the header is in the block's digest.

## Fix

The record has the header and the fields of the entry's cluster version (`ClusterVersions.cutTo`).

## Test

`ReleaseUpgradeTest` fails on any `diverged` or `sequencer_dissent`. It failed with the fix taken out.
