# O17: A client whose own thread had stalled refused orders to an idle venue

Status: fixed.

Found by: a model's review of the fix for O7.

## How it showed

A review of the [windows](O7-waits-had-no-bound.md) stopped a client's thread for 2 s, as a long collection or a slow listener does. Its next orders were refused as `Overloaded`, although the outcome that it was waiting for had been in its socket all the time.

## Cause

The window took the age of the oldest request for the venue's delay.

## Fix

All but 150 ms of each stall of the session's own thread is left out of that age, as it is of a gateway's silence. This does not apply while the desk says `overloaded`.

## Test

`BoundedWaitTest.orBecauseItsOwnThreadHasStalled`, which failed before, and `butAThreadThatKeepsStallingStillHasAWindow`. An attack with threads that stall over and over, for 100 ms to 4 s, found nothing: `MovingTest.andRefusesNoOrderToAVenueThatIsWell`.

## Cost

A client that keeps stalling numbers more orders in an outage.
