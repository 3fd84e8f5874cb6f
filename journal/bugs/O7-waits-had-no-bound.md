# O7, O14, P5, K29, L3: Waits grew for as long as an overload or an outage lasted

Status: fixed.

## How it showed

When records were the limit, 1.5 times capacity added half a second of waiting each second. The backlog of a minute without a quorum took 7 s.

## Cause

Every request that has an ID needs a record, even to be rejected, and nothing limited how many a client numbered.

## Fix

The library refuses an order, before it has an ID, while its session's oldest request is 1.25 s old, or 250 ms old after the desk has said `overloaded` (`OrderWindow`). All sessions together then have only that much of their traffic unanswered.

The window is a time and not a count. Counts that add up to a second of capacity give each of 60,000 sessions five requests, where the busiest needs thousands, and granting them by demand would refuse a burst on an idle venue.

Cancels are never refused, and are bounded only by the orders that are open.

## Test

`BoundedWaitTest`, whose cases for overload and for outages failed before, and `AwaitOutcomesTest`. At twice capacity, with a rejection as dear as an order, the worst wait is about 1.2 s. The stepped reproductions send regardless of any window, and waits still grow for such a client. With traders that count a refusal as an outcome they say that the bugs are gone: 0.9 s at 1.5 times capacity, and 0.14 s after any outage. The workloads at full size (C1, K27, C3) and the reproduction of P5 have not been run since.

## Cost

Orders are refused in a stall of over 1.25 s, and `TraderClient` fails them as `Overloaded`. Protocol: the notice `overloaded`. A client in another language must keep to the window itself.
