# SQ4: After a put-back, an old disk won the election

Status: fixed.

Found by: the outside test of the sequencer and the stream.

## How it showed

After `put-back`, the two lost disks were put in again and the leader was restarted. They began a timeline from the old history, and the relays abandoned acknowledged fills with no operator's decision.

## Cause

The checkpoint of a put-back lay just beyond the surviving log, so the venue used the lost logs' terms and indices again. Their history was a prefix of the new one, so no fork showed, and Raft took the longer logs for the better.
An override, a start on copies and `meridian restore` reused terms in the same way.

## Fix

All four now go on in a term that follows from the history and lies beyond every log of it (`Position.beyond`). The checkpoints of a put-back and a restore leap in index too. An old disk then catches up like any member that has been away. See [700](../700-an-old-history-never-wins.md).

A first version hung a venue of one sequencer, because a candidate learnt the new term only from its peers' refusals. A leader now moves to that term by itself (`TimelineTest.aLoneSequencerGoesOnFromACopy`).

By reading, an override could also take its floor from a removed sequencer's log, which no leader can bring. It now refuses and says so (`BestLogTest`).

## Test

`ReturningDiskTest`, `RejoinGuardTest.copiesVoteOnlyInTermsBeyondThoseOfTheirOriginals`, and `recovery.pml` with `-DNO_LEAP`. On real processes no record was given up.

## Cost

The first election after such a recovery takes one more round. The gauges `term` and `raft_committed` leap. Disks from before a recovery that 0.4.0 made are not outranked.
