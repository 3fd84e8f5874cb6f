# LT1: Slow links to the replicas leave an overloaded venue half idle

Status: fixed.

Found by: tracing [X37](X37-a-lost-zone-in-an-overload.md) in simulated time. It has not been shown on real processes.

## How it showed

In an overload, every link from the replicas to the front ends became 200 ms slower. Three seconds later the sequence carried 6 to 15 records a millisecond, of a possible 20, while orders were refused.

## Cause

A desk takes a delay that its pings share for a queue on its link ([342](../342-latency-is-no-queue.md)). So it keeps its window near the least, which then limits the venue.

## Fix

A ping that stays within 2% for four round trips now counts as the link's length, up to 250 ms (`LinkLength`). If the link is full instead, the wider window lengthens the ping, and the desk takes that back.
Counting every ping, as [775](../775-what-the-venue-owes.md) tried, has no such way back. We first also asked for the rate to change while the ping did not, but a desk that is stuck at its least window has a constant rate.

A looser rule, of a tenth for three round trips and up to 600 ms, did harm on real processes that no simulated scene showed. These are the worst waits in [twice-capacity](../../experiments/twice-capacity), with a full link of 10 Mbit/s, on a busy machine.

| Rule | Two runs |
|---|---|
| None | 1.7 and 3.1 s |
| The looser one | 6.8 and 2.2 s |
| The present one | 1.8 and 1.8 s |

The 3.1 s came in a run in which a front end cut itself off, and is not explained. The mend has not been tried on a real long link, and does nothing on one whose pings vary by over 2%.

## Test

`LostZoneTest.slowAnswersDoNotLeaveTheVenueIdle` failed before. With the slow links alone, the accepted orders rose from 31,634 to 55,508.

## Cost

A full link's queue is longer at times. At twice such a link's capacity the worst wait was unchanged, and the quiet half had 1,203 orders refused instead of 913.
