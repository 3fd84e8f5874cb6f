# D28: Venue time stood still after the clocks had stepped back

Status: fixed.

Found by: a review of the fix for D4, by reading.

## How it showed

When a majority of the sequencers' clocks stepped back by 9 s, every record had the same time for 9 s. Steps that followed one another could keep it so for any time.

Everything that the rules measure in time stops with it. A price that has waited looks new, and an index outlives its timeout. A feed whose clock runs on is soon over 5 s ahead, which ends the index
and with it liquidation. No session's allowance comes back, no order's deadline passes, and no funding accrues. Front ends take it for a lag of their replicas.

## Cause

`VenueClock` followed a step back of up to 10 s at once, and the numbering keeps stamps from decreasing.

## Fix

A first attempt let venue time run 1% slow until the clocks had caught up, which is as much as front ends do not take for a lag. That ended the standstill, but left venue time ahead of the clocks for up to 17 minutes, and nothing on disk says by how much.
When all sequencers were killed in that time, their outage was left out of venue time, and a test had an order accepted after 7.7 s although its deadline was 1.5 s. Two steps that added up to over 10 s also left it ahead for good. So we undid it.

Every other way of letting time go on has the same flaw, since time that goes on is ahead of clocks that have stepped back. After all sequencers have been killed, they have only the last stamp and their clocks.
Those are the same after an outage of 1 s with no lead as after one of 10 s with a lead of 9 s.

| Idea | Why not |
|---|---|
| Refuse a short step back, as a long one is refused | The lead then never ends, and the next outage of all is shortened by it |
| After an outage of all, assume the greatest lead | Each such outage would put venue time up to 10 s further ahead of sound clocks, and feeds' prices would look old |
| Ask the front ends or replicas how long the outage was | A power cut takes their monotonic clocks too |
| Stamp nothing until the clocks have caught up | Trading stops for those seconds, and they are still missing from venue time, so what waited passes for new |

So a fix needs the lead over the clocks on disk, in each entry of the log. Entries and checkpoints now have it, and venue time runs 0.2% slow until the lead is gone. A cold start also begins a timeline, which rejects every older deadline and price even if the lead is wrong ([215](../215-venue-time.md)).

## Test

`VenueClockTest.timeGoesOnWhenAMajorityOfTheClocksStepsBack`, which was expected to fail, `whateverTheClocksDoTimeKeepsNinetyNinePercentOfItsPace` and `aColdStartResumesAtTheClocksPlusTheRecordedLead`.
`TimelineTest.anOrderFromBeforeAnOutageThatVenueTimeMissedIsRejected` has the scene that undid the first attempt.

## Cost

One more field in each entry. After a step back of 9 s, stamps are ahead of the clocks for 75 minutes.
