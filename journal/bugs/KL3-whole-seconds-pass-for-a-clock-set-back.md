# KL3: Whole seconds passed for a clock that was set back

Status: fixed.

Found by: the second outside test of FIX Logons.

## How it showed

An engine with a true clock gave SendingTime in whole seconds. It reconnected and resent an order that was 0.17 s old, which got `DeadlinePassed`. The fix of LG3 brought this, and no release had it.

## Cause

The lags of two such Logons differ by up to 999 ms, and `EngineClock.setBackNanos` took anything over 250 ms for a step.

## Fix

If the Logon's SendingTime is a whole second, the threshold is 999 ms higher. A step above it still counts in full.

## Test

`EngineClockTest.wholeSecondsDoNotPassForAClockThatWasSetBack`.

## Cost

For such a Logon, a step that seems to be under 1.25 s goes unseen. One in a thousand Logons of an engine with milliseconds is treated so too.
