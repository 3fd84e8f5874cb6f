# O7, O14, P5, K29, L3: Waits grew for as long as an overload or an outage lasted

Status: partly fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

When records were the limit, 1.5 times capacity added half a second of waiting each second. The backlog of a minute without a quorum took 7 s.

## Cause

Every request that has an ID needs a record, even to be rejected, and nothing limited how many a client numbered.

## Fix

The library refuses an order, before it has an ID, while its session's oldest request is 1.25 s old, or 250 ms old after the desk has said `overloaded` (`OrderWindow`). All sessions together then have only that much of their traffic unanswered.

The window is a time and not a count. Counts that add up to a second of capacity give each of 60,000 sessions five requests, where the busiest needs thousands, and granting them by demand would refuse a burst on an idle venue.

A fixed time was not enough, since 1.25 s of twice the capacity takes 2.5 s. So each desk measures what the venue answers for it (`Capacity`), and says `overloaded` when more than a second of that
is waiting, also in the middle of an election. It also says so from the first shed order on, which alone came too late there.
Requests that come from a frozen front end were taken for new ones. They now go by their deadlines (`FirstSent`).

Late requests go oldest first, so the backlog of clients that keep no window stood in front of everybody's. A desk now notices a session that sends beyond its window, and gives it little more than the
others leave (`Overdraft`). Cancels are never refused, but a session that has piled them up in an outage is treated in the same way.

## Test

`BoundedWaitTest`, whose cases for overload and for outages failed before, and `AwaitOutcomesTest`. At twice capacity, with a rejection as dear as an order, the worst wait is about 1.2 s. The stepped reproductions send regardless of any window, and waits still grow for such a client. With traders that count a refusal as an outcome they say that the bugs are gone: 0.9 s at 1.5 times capacity, and 0.14 s after any outage. After a power cut of 18 s on full processors, the outsider's clients were answered in time if they kept windows, and up to about 4 s after the venue was ready if they did not (P5). The workloads at full size have [a file of their own](C1-the-workloads-at-full-size-were-late.md).

`whenTwiceCapacityBeginsWithAnElection` failed before, with 2.1 to 2.7 s. It now has 1.3 to 1.95 s, so there is little to spare after an election of 0.9 s.
`clientsWhoKeepNoWindowDelayOnlyThemselves` and `soDoThoseWithABacklogOfCancels` failed before too.
In the first reproduction, where nobody keeps a window, the quiet half now waits 1.8 s instead of 6.3, and the busiest 10 s instead of 6.5.

A review found that a client's own stall [filled its window](O17-a-stalled-client-refused-its-own-orders.md), and that `bench` counted refusals in `rate_achieved`, so that a venue which had stopped seemed to keep up. They are now only shed and timed (`StopwatchTest`).

## Cost

Orders are refused in a stall of over 1.25 s, and `TraderClient` fails them as `Overloaded`. Protocol: the notice `overloaded`. A client in another language must keep to the window itself.

In an overload the venue executes as many orders with windows as without, to within 2% (`BoundedWaitTest.windowsCostTheVenueNoOrders`). But a client cannot know that a stall is about to end, so some orders are refused that would have been answered in time. In a stall of 1.6 s at a tenth of capacity, 634 were refused and 363 fewer of 13,800 executed.

A desk that sheds has orders refused that it could have shed in time. One that has been idle knows only what the venue has lately answered for it. So when traffic grew fivefold with an election of 0.9 s, and still
needed only a fifth of the venue, 11,700 orders were refused that would all have been in time. To that desk, the same second looks just like the start of an overload on a slower venue.

## What a review found

It tried some forty other rates, seeds and timings in simulated time. Each of the first four has a test in `BoundedWaitTest` that failed before.

- **A desk kept the highest capacity that it had ever measured.** After one client's burst on an idle venue that was three times its share, and the next election at twice capacity gave waits of 2.9 s. The figure now wears off in a few seconds.
- **Firms that cancelled through an outage were starved** by an overload after it, for 2.4 to 2.8 s. The last line now has an eighth of the late turns, shortest backlog first.
- **After a power cut nobody was seen to be beyond a window,** since a resent backlog comes all at once, and the others waited 3.5 s. Its deadlines now tell, and they wait 1.8 s.
- **Saying `overloaded` only by capacity was worse than saying it from the first shed order on.** An election one second into an overload gave 2.1 s. In `crash.toml` fewer orders were refused, but many more were shed.
  Undoing that had orders refused although shedding kept up, and `nothingIsRefusedWhileSheddingKeepsUp` failed. A desk now tells the two apart by where its requests wait. If it is for the sequencers, a rejection saves nothing, and it says
  `overloaded` from the first shed order on. Otherwise shedding gets half a second to clear the backlog. Watching whether the backlog grows was tried first, and was 50 to 600 ms too late for an election.
  Where nothing is refused, the venue executes about 3% fewer orders in that test, since each rejection takes some of its time. The stepped sequence now counts its own queue as uncommitted, as a real one does.
- Hundreds of firms that send five times the venue's capacity in cancels, for under 2 s, are within their windows and delay the others by 3.3 s. That is beyond twice capacity, and is not mended.

The first reproduction's scene is now `whenAnOverloadLasts`, with and without windows, and the outages go up to a minute, as in the second.

## What cannot be mended

A client that keeps no window can number any amount of requests in an outage. Each must have a numbered outcome, and the venue gives only so many in 2 s, so for every venue there is an outage that is too long.
Folding many rejections into one record would only move that length ([184](../184-shedding-without-folds.md)). The same goes for single cancels of millions of open orders, unless the library refused them.
That would keep the 2 s by leaving the orders on the book, and the protocol promises that no cancel is rejected for overload.

This holds for the protocol as it is. One response for a whole range of IDs would bound the work for orders, but only for a client that was changed to understand it, and such a client can as well keep a window.

## Still open

A client that ignores the number in `overloaded` can be late in a flood of over four times capacity ([P22](P22-late-at-the-start-of-a-flood.md)).
In a long overload or after a long outage, a session that kept no window, or that cancelled very many orders one by one, can itself wait over 2 s, which no venue can prevent: `BoundedWaitTest.evenThoseOfClientsWhoKeepNoWindow`
and `BoundedWaitTest.evenThatOfClientsWhoKeepNoWindow`. The library also refuses some orders that could have had an outcome in time, when an election meets a burst of over 10,000 requests at a desk that has been idle.
