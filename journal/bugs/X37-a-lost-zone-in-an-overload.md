# X37: Losing a zone in an overload makes orders late

Status: partly fixed.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

Orders waited or were refused after 2 s, and the zone's replicas needed 20 s to catch up.

## Cause

Delays add up. In simulated time at twice capacity, a request has waited 0.8 s when its desk freezes, the move takes 1.1 s, and it waits 0.4 s more at the new desk. We did not look into the replicas' 20 s.

## Fix

A session moves sooner, waits in a shorter queue at its new desk, and saves a round trip on a long link. [Journal 786](../786-a-quicker-move.md) has what each part gains.

## Test

`LostZoneTest.outcomesAreInTimeAtTwiceCapacity` and `evenInAnOverloadWithSlowAnswers` failed before, with about 2,250 ms. They now have 1,714 and 1,865 ms.

## Cost

A front end that pauses for over 700 ms now loses its clients in an overload, as it always has on a calm venue.

## Still open

With an election of 900 ms, 1.5 s into a flood of twice capacity, a request waited 2.2 s. Since [journal 1261](../1261-a-window-from-measured-queues.md), `LostZoneTest.evenIfTheElectionIsLong` passes, but with 1,987 ms, so a longer election is still late.
The run on many machines has not been repeated.
