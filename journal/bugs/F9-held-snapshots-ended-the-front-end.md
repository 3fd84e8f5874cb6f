# F9: Each slow reader of a snapshot pinned its own copy, until the front end ran out of memory

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

23 slow readers of a book of 500,000 orders ended a front end with a heap of 512 MB.

## Cause

Nothing limited the sum of the snapshots, or of the replayed history, that waited to be sent.

## Fix

A thread holds the newest snapshot of each book, and older ones up to a sixteenth of the heap. Beyond that the newest is shared for up to 30 s, and then the readers of the oldest are dropped as too slow. It holds at most 256 reads of history, and reads again one that it has thrown away.

## Test

`StrangersTest.slowReadersOfSnapshotsHoldOnlySoManyAndTheOldestMakesWay` and `slowReadersHoldOnlySoMuchHistoryAndLoseNoneOfIt`, which fail without the limits. The reproduction says that the bug is gone.

## Cost

While the budget is used up, a snapshot may be 30 s old, and a reader that takes longer than that may be dropped.
