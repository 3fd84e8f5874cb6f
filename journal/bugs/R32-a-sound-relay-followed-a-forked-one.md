# R32: A sound relay followed one whose history had parted from the venue's

Status: fixed.

Found by: a model's test of the fix for R29, on real processes.

## How it showed

The sequencers had gone on from an earlier copy, and a relay came back with the longer history that had been given up. Another relay, which was fetching history, read on from it past the fork, and stayed vouched for.
All three witnesses certified that history, and `replay` printed a deposit that the sequencers did not have. An empty relay could also fill itself from another cluster's, or skip to where that one began and wait there, and then nothing traded.

## Cause

The fix for [R29](R29-a-witness-replayed-another-clusters-relay.md) let a relay take any block that followed on from its own, whoever sent it. At a fork both do.

## Fix

A first fix had relays follow only those that the sequencers had vouched for since their start. One that ran on while its records were given up was still followed.

Now each relay judges every block by its own table of timelines, which comes from a majority of sequencers ([210](../210-timelines.md)). One that ran on moves the abandoned blocks aside when it hears them. Replicas judge blocks by the same table.

A relay that was cut off from the sequencers still took a later table only from one that heard them at that moment. It now takes it from any relay that has had their word since its start.

## Test

`ForeignRelayTest.nobodyFollowsARelayThatRanOnWhileItsRecordsWereGivenUp`, which was expected to fail, `AbandonedBranchTest` and `ForkedHistoryTest`.
On real processes, a relay that was paused through a restore of the sequencers moved 150,000 records aside, and `replay` printed none of them.

## Limit

Nodes that are all cut off from the sequencers, and from every relay that has heard of the loss, cannot know that their records were given up, and may still pass them to each other.
No rule can end that: they see the same as in an ordinary outage, in which those records are committed and owed to clients. But the records can now be given up only by an operator who names each such relay
([RC4](RC4-override-passed-over-a-stopped-relay.md)), and who therefore knows which machines to stop.
[branches.pml](../../docs/models/branches.pml) has both choices: with `-DCUT_OFF_TOO` such a relay serves what was given up, and with `-DFALLS_SILENT` it withholds what was not.
