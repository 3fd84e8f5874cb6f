# BC5: A FIX replace that left out tag 1107 was rejected

Status: partly fixed.

Found by: the outside test of the core's mends.

## How it showed

A stop limit that the last trade had triggered was replaced with the same StopPx and without tag 1107, as the manual allows. The replace was rejected. No release had this bug.

## Cause

The fix of CL2 judged such a StopPx by the mark, unless the replace ruled that out.

## Fix

It is enough that any source which the replace does not rule out has reached the StopPx.

## Test

`FixRequestsTest.suchAReplaceMayLeaveOutTheSource`. The reference model has the rule too.

## Cost

The core does not remember that an order was a stop. So a plain limit order can still be replaced by a stop limit whose StopPx has been reached, and without tag 1107 that may now be by the last trade alone.
