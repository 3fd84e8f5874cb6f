# P22: A session that kept its window waited over 2 s at the start of a flood

Status: open.

Found by: the outsider.

## How it showed

Once, in the outsider's `overload-with-windows` ([run 83](../198-the-promises-checked-again.md#every-run)). Three requests of one busy session were due 0.35 s into a flood of twice the capacity, with no fault.
They were sequenced after 1,924 ms, and rejected after 2,029 ms. No answer was wrong.

## Cause

Not proved. The session probably filled its long window of 1.25 s before its desk said `overloaded`, which that build did only by its measured capacity.

It happened again in run 197, to 21 requests. [Journal 202](../202-the-promises-checked-at-the-close.md#what-was-learnt-about-the-lateness) points to cold code, and not to the collections of the risk replicas.

## Fix

None was made for this run. Just afterwards, the review of [O7](O7-waits-had-no-bound.md) had desks say `overloaded` from the first shed order on again, which they still do if the sequencers are what holds them up. The same schedule then held, with a worst wait of 1.1 s.
That is one run, and the plain `overload` had held twice on orders before the change, so it does not show that the cause is gone.

## Test

`ColdFloodTest.sessionsThatKeepTheirWindowsAreAnsweredInTime` is expected to fail. It gives the venue a quarter of its speed at first, which is a guess at what cold code does. [Journal 775](../775-what-the-venue-owes.md) has what was tried against it.

`BoundedWaitTest.whenALongElectionComesASecondIntoAnOverload` has the likely cause, and passes. So does `evenIfTheDesksAreShortOfProcessorTime`, since [slow desks warn sooner](../534-slow-desks-warn-sooner.md).

## Cost

None.

## Still open

At the very start of a flood, a session that kept its window once waited 2.03 s. The likely cause has been mended since, but that is not proved, and `ColdFloodTest` shows another. On later code the outsider's `overload`, whose clients keep no window, had orders wait 2.3 s in [run 134](../200-the-promises-checked-after-the-fixes.md#every-run) (the queries of that run are [P24](P24-queries-starved-in-an-overload.md)), and 3.0 s in [run 160](../201-margin-feeds-and-foreign-disks.md#every-run), and whether the fixes of O7 or C2 had a part in that is not known.
