# D4, D5: Wrong clocks threw venue time a month ahead, where it stood still

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

Two clocks that were wrong by different amounts did it in one second. So did one wrong clock on a member that restarted and was overridden.

## Cause

With all clocks heard, the median was taken whether or not any agreed. A restarted member began from its own clock. And nothing limited a step.

## Fix

Only a majority that agrees moves venue time, and by at most 10 s at a step. A longer step is reported as the event `clock`, time runs on, and `meridian accept-time` takes it. A member that starts takes venue time from its peers, or else runs on from its log. When all have been down, no monotonic clock has measured the outage, and a majority is believed for up to a day.

## Test

Four cases in `VenueClockTest`, and `FailoverTest.aMisledMajorityMovesVenueTimeOnlyAtAnOperatorsWord`. That one and the case of no two clocks agreeing were seen to fail before. The others use what the fix added, and a review saw D5's fail when a restarted member keeps its own clock. Both reproductions say that the bugs are gone.

## Cost

After an outage of over a day, or when every sequencer's machine was suspended, venue time is behind until an operator accepts the step. A majority that is wrong by less than a day at a cold start is still followed, and venue time then stays that far ahead, though it runs. Protocol: sequencers' reports carry venue time.
