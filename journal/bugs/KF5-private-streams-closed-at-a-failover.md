# KF5: Private web streams were closed when one front end hung

Status: fixed. It was never released.

Found by: the outside test of the fix of [RR1](RR1-a-private-stream-is-silently-behind.md).

## How it showed

With one front end of two paused, 11 of 36 quiet streams were closed.

## Cause

A quiet account hears only every 2 s, and a move begins that wait afresh. Both waits and the move passed the new limit of 4 s.

## Fix

From a move until the next word, the limit is the old 8 s. Answering the first question at once would not have helped with replicas of 0.4.0.

## Test

`StreamAgeTest.norBecauseItMoves`.
