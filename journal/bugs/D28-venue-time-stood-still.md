# D28: Venue time stood still after the clocks had stepped back

Status: fixed.

Found by: a review of the fix for D4, by reading.

## How it showed

When a majority of the sequencers' clocks stepped back by 9 s, every record had the same time for 9 s. Steps that followed one another could keep it so for any time.

Everything that the rules measure in time stops with it. A price that has waited looks new, and an index outlives its timeout. The last of three feeds is not believed, and one whose clock runs on is soon over 5 s ahead, which ends the index
and with it liquidation. No session's allowance comes back, no order's deadline passes, and no funding accrues. Front ends take it for a lag of their replicas.

## Cause

`VenueClock` followed a step back of up to 10 s at once, and the numbering kept stamps from decreasing.

## Fix

Venue time runs 1% slow until the clocks have caught up. Front ends allow for 2%.

## Test

`FailoverTest.venueTimeGoesOnWhenAMajorityOfTheClocksStepsBack` and `VenueClockTest.afterAStepBackTimeRunsSlowUntilTheClocksHaveCaughtUp` fail if the step is taken at once.

## Cost

Venue time is ahead of the clocks for 100 s for each second of the step, and `clock_error_ms` shows it. A feed that stamps its prices by such a clock, and not by venue time as the protocol asks, has them refused for as long as the difference is over 5 s.
