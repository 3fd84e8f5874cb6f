# R28: A disk that was full for seconds left one copy of undelivered fills

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

Somebody else's file filled one snapshotter's disk for 16 s, and it dropped its undelivered output. With room again it reported nothing amiss, and copied nothing back. When the other's disk was later replaced, or was briefly full too,
a trader was told that a fill of a minute before was gone. The stream still had its record.

## Cause

A drop for want of room was noted like one for age. So it was no gap, and it also kept the other snapshotter from replaying its own gap.

## Fix

Such a drop has a mark of its own, which the other snapshotter is not told. Once twice `output_reserve_mb` is free the mark is forgotten, and what was dropped is a gap like any other: it is copied back or replayed, and history is kept for it.
The marks stay while the disk is short, or a disk that is too small would never let history go.

## Test

`UndeliveredOutputTest.whatWasDroppedForRoomIsCopiedBackOnceThereIsRoom` and `orCountsAsAGapThatAReplayCanFill`, which failed before.

## Cost

A replay after a full disk, if the other snapshotter lacks the output too. If what it makes does not all fit, the oldest is dropped again. A replay pauses for up to a second whenever it outruns the making of room.
What is thinned while the core is behind is written once more when it has caught up. An older binary drops such a file only for room.

## Review

A test of the fix, on real processes, found that **making room could lose a newer fill.** The replay's output is not certified until its end, so only what was held could make way for it, and all of that was newer.
The oldest now goes first even if a replay is only just making it, and on a full disk a gap's output is thinned at once (`UndeliveredOutputTest.aReplayOfOlderOutputPushesOutNothingNewer`, which failed before).

Reading the archive found two more ways to be left with one copy. `archived_after` said that a wiped snapshotter had no gap until it had its first chunk, and the runbook goes by that before the other disk is replaced.
And a chunk's name was not forced to the disk before history could go for it. `UndeliveredOutputTest.aWipedArchiveDoesNotSayThatItHasNoGap` and `aChunksNameIsOnTheDiskBeforeHistoryMayGoForIt` failed before. The cost is one more fsync for each chunk.

The same test saw **a replay fill the disk and stop its node,** since room was looked at once a second. Nor was it looked at while nothing undelivered was held, so a replay could write a whole archive's worth into any room.
The writer now looks after each chunk, and waits below a quarter of the reserve (`DiskRoom`). `UndeliveredOutputTest.aFastReplayDoesNotFillTheDisk` and `norDoesAnyReplayOfAGapThoughItRunsToItsEnd` failed before.
A later test found that with a reserve under 64 MB it then waited for room that upkeep never made. A chunk is now at most a quarter of the reserve (`butItDoesNotWaitWhileASmallReserveIsFree`, which failed before).

**Output that was thinned during a replay expired early,** since it was dated by the core's time, which then lay in the past. An engine that was heard of meanwhile was forgotten early for the same reason.
Neither is now dated until the core has caught up. `UndeliveredOutputTest.whatIsThinnedDuringAReplayHasItsWholeDay` and `anEngineThatIsHeardOfDuringAReplayHasItsWholeDayToo` failed before.

## The fix that ended it

All of the above still answered a shortage by deleting. Output is now [kept for a stated time](../225-keeping-output-for-a-stated-time.md), and the dropping, its settings and its tests are deleted.
A snapshotter with a full disk now waits, and drops nothing. `RetentionPeriodTest.theyStayToTheLastSecondAndThenGo` and `theCoreWaitsBeforeTheDiskIsFullAndLosesNothing` show it.
