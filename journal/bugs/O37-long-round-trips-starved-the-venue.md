# O37: Long round trips made the desks starve a venue that had time to spare

Status: fixed.

Found by: delaying the replicas of a simulated venue, after a real one had shed orders at half its capacity.

## How it showed

At half of capacity, with 120 ms added to each round trip, a third of all requests were refused for as long as that lasted. With 300 ms it was three quarters.

## Cause

A desk's window is 100 ms of what it was last answered. A longer trip that is no queue lowers that rate, which shrinks the window, which lowers the rate again.

## Fix

A desk notices that the whole venue does less while trips get no shorter, and counts them as idle ([342](../342-latency-is-no-queue.md)).
That takes three trips, so a sudden silence after a calm now widens the window at once ([542](../542-a-silence-widens-the-window.md)).

## Test

`BoundedWaitTest.norOnceItIsClearThatLongRoundTripsAreNoQueue` and `evenIfEveryRoundTripSuddenlyTakesHalfASecond`.
