# X37: Losing a zone in an overload makes orders late

Status: open.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

Orders waited or were refused after 2 s, and the zone's replicas needed 20 s to catch up.

## Cause

Delays add up. In simulated time at twice capacity, a request has waited 0.8 s when its desk freezes, the move takes 1.1 s, and it waits 0.4 s more at the new desk. We did not look into the replicas' 20 s.

## Fix

There is none yet. [Journal 775](../775-what-the-venue-owes.md) has the attempts. Some mend the plain scene at a cost to quiet sessions, and none mends it with slow links or a long election.

## Test

`LostZoneTest.outcomesAreInTimeAtTwiceCapacity` and `evenInAnOverloadWithSlowAnswers` are expected to fail.
