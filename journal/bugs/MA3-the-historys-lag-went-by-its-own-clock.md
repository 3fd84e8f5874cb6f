# MA3: The history's lag went by its own clock

Status: fixed.

Found by: the outside test of machines' faults, at 24bad843.

## How it showed

With its clock a minute ahead, a current history node was not ready. With its clock an hour behind and no record for 30 s, it was ready and reported no lag.

## Cause

It subtracted a venue time from the machine's wall clock.

## Fix

`VenueTime` takes the newest block from a relay every 2 s, and counts on from its time by the monotonic clock. Counting only from when the role was last current would have needed no block, but a restart would then have hidden a lag of days from the alert.

## Test

`HistoryLagTest.itsOwnWallClockHasNoSay`, which failed before.

## Cost

A relay sends the role a few more blocks every 2 s.
