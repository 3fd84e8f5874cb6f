# MA1: One follower's corrected clock stepped venue time

Status: fixed.

Found by: the outside test of clocks, disks and partitions.

## How it showed

A follower's clock was 14 s behind, and was slewed right. When it came to lead, venue time jumped 13.6 s, a timely order got `DeadlinePassed`, and a timer fired early.

## Cause

A slew speeds up the monotonic clock too. A follower's venue time ran on that clock, and gave back a lead only at 0.2%, although it had stamped nothing.

## Fix

A member that does not lead goes back to the leader's venue time when it is over 250 ms ahead, though never beyond a stamp. With no leader it goes by the latest of a majority's. A first version missed [BS4](BS4-two-slewed-clocks-stepped-venue-time.md).
A leader's own slew still makes venue time run fast while it lasts, with no step.

## Test

`TimekeeperTest`. On real processes venue time was 0.1 s from the clocks before and after the handover.

## Cost

None.
