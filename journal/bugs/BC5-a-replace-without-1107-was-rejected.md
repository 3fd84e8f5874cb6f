# BC5: A FIX replace that left out tag 1107 was rejected

Status: fixed.

Found by: the outside test of the core's mends.

## How it showed

A stop limit that the last trade had triggered was replaced with the same StopPx and without tag 1107, as the manual allows. The replace was rejected. No release had this bug.

## Cause

The fix of CL2 judged such a StopPx by the mark, unless the replace ruled that out.

## Fix

It is enough that any source which the replace does not rule out has reached the StopPx.

That left a plain limit order open to a replace that called it a stop limit, since the core forgot that an order had been a stop. From cluster version 5 a released stop that may rest has a record that says so (`ReleasedStops`), and only such an order can be replaced by a stop.

## Test

`FixRequestsTest.suchAReplaceMayLeaveOutTheSource` and `aPlainOrderCannotBeReplacedByAStopThoughItsTriggerHasBeenReached`. The reference model has both rules too.

## Cost

A released stop limit takes 32 more bytes while it is open. An order from before the last change of the cluster version may have been released with no record, so it passes for a stop.
