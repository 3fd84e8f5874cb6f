# PC4: An ExpireTime with an offset was taken for UTC

Status: fixed.

Found by: a check against the FIX 4.4 standard, at 908eb3d2.

## How it showed

An order that was to expire at `08:23:45.467+09:00` filled after that instant. `+0900` became 90 ms, and 31 February became the 28th.

## Cause

`FixMessage` ignored whatever followed the seconds or milliseconds, and its formatter was not strict.

## Fix

A timestamp is a real date and time, with an optional fraction and an optional `Z`. Anything else is malformed, in every field. A fraction of one or two digits, which was dropped, now counts.

## Test

`FixTimestampsTest.anythingElseIsMalformed`, and two cases in `FixOrdersTest.noFieldThatChangesAnOrderIsIgnored`.

## Cost

None for an engine that follows the standard.
