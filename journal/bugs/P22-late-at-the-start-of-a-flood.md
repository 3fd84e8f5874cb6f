# P22: A session that kept its window waited over 2 s at the start of a flood

Status: fixed.

Found by: the outsider.

## How it showed

Once, in the outsider's `overload-with-windows` ([run 83](../198-the-promises-checked-again.md#every-run)). Three requests of one busy session were due 0.35 s into a flood of twice the capacity, with no fault.
They were sequenced after 1,924 ms, and rejected after 2,029 ms. No answer was wrong.

## Cause

Not proved. The session probably filled its long window of 1.25 s before its desk said `overloaded`, which that build did only by its measured capacity.

It happened again in run 197, to 21 requests. [Journal 202](../202-the-promises-checked-at-the-close.md#what-was-learnt-about-the-lateness) points to cold code, and not to the collections of the risk replicas.

## Fix

In a flood, a desk measures what the venue has just answered (`Pace`). If it owes 800 ms at that pace, it shortens its clients' windows at once. [Journal 785](../785-a-window-that-follows-the-debt.md) has the options.

## Test

`ColdFloodTest.sessionsThatKeepTheirWindowsAreAnsweredInTime` failed before with 2,672 ms, and `outcomesAreInTimeAtEightTimesAWarmVenuesCapacity` with 2,503 ms.
The first gives the venue a quarter of its speed at first, which is a guess at what cold code does. The real lateness was seen in two runs of about two hundred, so no real run can show that it is gone.

## Cost

The notice `overloaded` has a number, and can come four times a second. A client that ignores the number works as before, and can still be late in such a flood. That is [O7](O7-waits-had-no-bound.md).
