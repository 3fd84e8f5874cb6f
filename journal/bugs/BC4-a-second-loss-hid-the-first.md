# BC4: A second loss hid the first from a client that keeps no timeline

Status: fixed.

Found by: the outside test of the core's mends.

## How it showed

It was found by reading, and only the core's test shows it. On real processes it did not show for a client that was simply away.

It takes two losses, and a login between them, as by a second program that shares the session. A client that had missed both, and held just as many responses as stood after the second, resumed with no notice. No release had this bug.

## Cause

The fix of [BK10](BK10-a-second-loss-refused-the-way-back.md) took a login that asks for the response after any loss's last as proof that the client had been told.

## Fix

That fix is undone, and BK10 is open again. A needless notice does less harm than a missing one.

## Test

`AfterAnOutageTest.aSecondLossDoesNotHideTheFirstFromAClientThatNamesNoTimeline`, in `core/scenarios`.
