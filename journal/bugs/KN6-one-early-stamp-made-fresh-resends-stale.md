# KN6: One early stamp made fresh resends stale

Status: fixed.

Found by: a second look at the known bugs, at 908eb3d2.

## How it showed

One Heartbeat was stamped 5 s ahead. After the next Logon, a resent order that was 0.12 s old got `DeadlinePassed`.

## Cause

The front end told the core of any message that came sooner than the Logon had, and the core's idea of the clock could move only that way. So the next Logon looked like a step back.

## Fix

A message that comes before it can have been sent has the clock tested, and the core hears only what the test shows. From cluster version 6 it also hears of a clock that has fallen back, once it has every message from before that. See [journal 891](../891-an-engines-clock-by-round-trips.md).

## Test

`ClockSetBackTest.oneMessageThatIsStampedAheadIsNoStep` and `norIsOneThatTheVenueHasFollowedBeforeTheConnectionEnded`.

## Cost

One more field in `ClearingResume`. An order that is sent between an early stamp and the answer to its test is still rejected, since it cannot be told from a late one.
