# D19: A sequencer that had been away said that it was ready while its stream still lacked what it had missed

Status: fixed.

Found by: a failure of `DemoTest`.

## How it showed

`DemoTest` failed once on a busy machine. The restarted leader was ready, and its stream ended before a burst that had finished before it started.

## Cause

Ready allowed a lag of 16 entries in the log and 256 in the stream, and one entry can hold thousands of records. Nor did it count entries that were in memory but not yet on its disk.

## Fix

When a member finds a leader, after a start or half a second without one, it notes where that leader's log ends. It is not ready until it has applied that much.

That first fix went by the leader's answers to surveys, and so missed three kinds of absence: a leader that was paused and hears of its successor as it wakes, a follower that is answered but is sent no entries, and one whose disk was stuck. `Backlog` now also starts again at each new term, and while the member has lost its leader or its disk.

## Test

`ReadyAfterAbsenceTest`, which failed before, and `BacklogTest`, whose three cases of those absences failed with the first fix. There is no reproduction.

## Cost

A member becomes ready some milliseconds later.
