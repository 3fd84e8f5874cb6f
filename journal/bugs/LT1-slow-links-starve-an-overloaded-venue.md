# LT1: Slow links to the replicas leave an overloaded venue half idle

Status: open.

Found by: tracing [X37](X37-a-lost-zone-in-an-overload.md) in simulated time. It has not been shown on real processes.

## How it showed

In an overload, every link from the replicas to the front ends became 200 ms slower. Three seconds later the sequence carried 6 to 15 records a millisecond, of a possible 20, while orders were refused.

## Cause

A desk takes a delay that its pings share for a queue on its link ([342](../342-latency-is-no-queue.md)). So it keeps its window near the least, which then limits the venue.

## Fix

There is none. Counting a ping of up to 250 ms as latency raised the accepted orders from 48,407 to 75,576, but also the worst wait from 2,250 to 2,349 ms ([775](../775-what-the-venue-owes.md)).
It would also take a full link for a long one, which once gave waits of up to 9 s on real processes.

## Test

`LostZoneTest.slowAnswersDoNotLeaveTheVenueIdle` is expected to fail.

## Cost

None.
