# MA6: A leader that was cut off from one follower and the relays kept the lead

Status: fixed.

Found by: the outside test of clocks, disks and partitions.

## How it showed

The leader reached one follower and the front end, and went on committing. The relays heard that follower and the stale one, which made no majority, so no client was answered.

## Cause

No reason for a handover covered a leader that had lost a voter.

## Fix

A leader that has missed a voter for half a second hands over to a member that has heard more voters for 3 s (`PartialCut`), and its event says why. The lead moves only to one that reaches more, so it does not pass back.
Complaints from relays would have needed a new message, and would not cover a front end that reaches only the lost voter.
A first version missed [BS3](BS3-a-partial-cut-with-one-of-five-down.md).

## Test

`PartialCutTest`. On real processes the order was answered after 1.1 s.

## Cost

A cut between the leader and one follower now moves the lead even if nobody suffers from it.
