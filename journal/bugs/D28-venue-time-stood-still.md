# D28: Venue time stands still after the clocks have stepped back

Status: open.

Found by: a review of the fix for D4, by reading.

## How it showed

When a majority of the sequencers' clocks stepped back by 9 s, every record had the same time for 9 s. Steps that followed one another could keep it so for any time.

Everything that the rules measure in time stops with it. A price that has waited looks new, and an index outlives its timeout. A feed whose clock runs on is soon over 5 s ahead, which ends the index
and with it liquidation. No session's allowance comes back, no order's deadline passes, and no funding accrues. Front ends take it for a lag of their replicas.

## Cause

`VenueClock` follows a step back of up to 10 s at once, and the numbering keeps stamps from decreasing.

## Fix

None. We let venue time run 1% slow until the clocks had caught up, which is as much as front ends do not take for a lag. That ended the standstill, but left venue time ahead of the clocks for up to 17 minutes, and nothing on disk says by how much.
When all sequencers were killed in that time, their outage was left out of venue time, and a tester had an order accepted after 7.7 s although its deadline was 1.5 s. Two steps that added up to over 10 s also left it ahead for good. So we undid it.

Running slow would need the lead over the clocks in each entry of the log.

## Test

`VenueClockTest.timeGoesOnWhenAMajorityOfTheClocksStepsBack` is expected to fail.

## Cost

None.

## Still open

If a majority of the sequencers' clocks steps back by up to 10 s, venue time stands still for as long. Meanwhile no price ages, no deadline passes and no allowance comes back, so have the clocks slewed and not stepped: `VenueClockTest.timeGoesOnWhenAMajorityOfTheClocksStepsBack`.
