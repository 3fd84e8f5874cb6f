# PC9: A cancel in a leap second was refused

Status: fixed.

Found by: a check against the FIX 4.4 standard, at 908eb3d2.

## How it showed

A cancel whose SendingTime had second 60 got a Reject.

## Cause

The JDK's formatter has no such second.

## Fix

Second 60 is read as second 59, which is what Linux shows at that time. An expiry is then early and not late.

## Test

`FixTimestampsTest.oneInUtcIsReadAtAnyPrecisionEvenInALeapSecond`.

## Cost

None.
