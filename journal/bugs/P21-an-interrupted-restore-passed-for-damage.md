# P21: A sequencer that was killed while it fetched a peer's checkpoint took its sound disk for a damaged one

Status: fixed.

Found by: the outsider.

## How it showed

In the outsider's `wilder seed=1`. A newcomer was killed twice during a restore, and at each start reported `damage: the Raft log ends at entry -1 of term 0, short of its own stream`.
A member with a sound disk does the same, and then no longer counts as having its data. With one disk really lost, the venue would wait for an operator.

## Cause

A stream that goes beyond the log is taken for proof that the log has lost entries. But a restore fetches the stream first, and saves the checkpoint that accounts for it last.

## Fix

Before it fetches any block, a member notes in `fetched` how far it will go. The stream proves nothing up to there. `put-back` leaves no such note, since there the stream does prove a loss.

## Test

`RejoinTest.aMemberThatDiesInTheMiddleOfARestoreHasLostNothing`, which failed before. The outsider's schedule was not run again.

## Cost

One small file for each restore. Until the member's stream passes that number, only `raft-synced` and its peers can show that its log has lost its end.
