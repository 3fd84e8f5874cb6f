# O7, O14, P5, K29, L3: Waits grew for as long as an overload or an outage lasted

Status: partly fixed.

## How it showed

When records were the limit, 1.5 times capacity added half a second of waiting each second. The backlog of a minute without a quorum took 7 s.

## Cause

Every request that has an ID needs a record, even to be rejected, and nothing limited how many a client numbered.

## Fix

The library refuses an order, before it has an ID, while its session's oldest request is 1.25 s old, or 250 ms old after the desk has said `overloaded` (`OrderWindow`). All sessions together then have only that much of their traffic unanswered.

The window is a time and not a count. Counts that add up to a second of capacity give each of 60,000 sessions five requests, where the busiest needs thousands, and granting them by demand would refuse a burst on an idle venue.

Cancels are never refused, and are bounded only by the orders that are open.

## Test

`BoundedWaitTest`, whose cases for overload and for outages failed before, and `AwaitOutcomesTest`. At twice capacity, with a rejection as dear as an order, the worst wait is about 1.2 s. The stepped reproductions send regardless of any window, and waits still grow for such a client. With traders that count a refusal as an outcome they say that the bugs are gone: 0.9 s at 1.5 times capacity, and 0.14 s after any outage. After a power cut of 18 s on full processors, the outsider's clients were answered in time if they kept windows, and up to about 4 s after the venue was ready if they did not (P5). The workloads at full size have [a file of their own](C1-the-workloads-at-full-size-were-late.md).

A review found that the window is too long when an overload and a failover begin together, since no desk has said `overloaded` by then. At twice capacity the worst wait is 2.1 s after an election of 0.4 s, 2.7 s after one of 0.9 s, and 2.3 s if a front end freezes. A shorter window would refuse orders in every ordinary failover, so a bound needs windows that follow the venue's measured capacity.

It also found that a client's own stall [filled its window](O17-a-stalled-client-refused-its-own-orders.md), and that `bench` counted refusals in `rate_achieved`, so that a venue which had stopped seemed to keep up. They are now only shed and timed (`StopwatchTest`).

## Cost

Orders are refused in a stall of over 1.25 s, and `TraderClient` fails them as `Overloaded`. Protocol: the notice `overloaded`. A client in another language must keep to the window itself.

In an overload the venue executes as many orders with windows as without, to within 2% (`BoundedWaitTest.windowsCostTheVenueNoOrders`). But a client cannot know that a stall is about to end, so some orders are refused that would have been answered in time. In a stall of 1.6 s at a tenth of capacity, 634 were refused and 363 fewer of 13,800 executed.

## Still open

If twice the venue's capacity begins together with a failover, outcomes take up to 2.7 s (`BoundedWaitTest.whenTwiceCapacityBeginsWithAnElection`). Nothing but the open orders bounds a backlog of cancels, and nothing bounds that of clients who keep no window, so after a long outage they wait over 2 s: `BoundedWaitTest.evenThatOfClientsWhoKeepNoWindow`.
