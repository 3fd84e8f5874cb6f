# Follow-up work, and where an order's new attributes live

**Problem.** One index price can trigger 100,000 stops, and an auction can uncross as many orders. Done in one record, that took the core 340 to 440 ms for the stops and about 200 ms for the auction, against a mark of 100 ms for other books' traders.
Version 4 also gives some orders a trigger, a partner or an expiry, while a plain order's row had four spare bits.

## Pacing

| Option | What became of it |
|---|---|
| Every request on a busy book ends with a step ([325](325-rules-for-stops-quotes-and-auctions.md)) | Dropped on paper. The next 2,000 requests on a busy book would do the whole cascade back to back |
| Ticks alone | 5,000 work in each 100 ms is 2,500 stops a second. It remains the fallback, and is all that a rollback uses |
| Witnesses pace their own `Proceed`s | Three witnesses triple the rate, and a failover delivers a heap of them at once |
| The core ignores a `Proceed` within 2 ms of the last | Built first. It left the step that ends a triggering record unbounded: prices for 1,000 books in one burst would do a million work |
| One clock in the state, which all steps advance by 400 ns for each unit of work | Chosen. It allows 250 meetings a millisecond, which cost the venue's allowance for sweeps 0.75 ms, so stops alone cannot get other traders cut short |

FillOrKill stops were dropped, since a refused one walks 1,000 orders for nothing. Two separate readings of the rules found that.

`LongestRecords` timed one thread that decides, checks every seal and publishes, among 100,000 accounts, on a busy Zen 5 machine with Java 25. These are processor times, of three runs after the first in one JVM.

| 100,000 orders | Records | Venue time | All records | Longest | Longest in the first run, with nothing compiled |
|---|---|---|---|---|---|
| Stops on one book | 389 | 774 ms | 341 to 438 ms | 1.3 to 3.9 ms | 30 ms |
| Stops on 1,000 books | 1,372 | 742 ms | 446 to 488 ms | 2.3 to 2.8 ms | 14 ms |
| An auction on one book | 210 | 418 ms | 177 to 203 ms | 2.3 to 2.4 ms | 11 ms |
| Auctions on 1,000 books | 193 | 384 ms | 207 to 228 ms | 3.3 to 3.8 ms | 19 ms |

A million on one book took ten times as long in all, and the longest warm record 6.8 ms. Uncompiled, the stops took 689 of their 774 ms, which would leave others next to nothing. So the warm-up now has stops and auctions.

**That pace alone missed the mark.** On one quiet Zen 3 machine of 32 processors, with the load on it too, `stops.toml` has a p99 of about 50 ms before anything triggers. The release took that to 897 ms, and 116,000 orders were shed.
The first stop to be placed cost 350 ms as well, by discarding compiled code. A fixed share of a core is too much for a venue that has less than that to spare. So a witness now sends a `Proceed` only once it has applied its last, which queues with the orders, or after 50 ms.

**The mark is still not shown.** With that pace, on a host that withheld 17 s of processor time, `stops.toml` had a p99 of 161, 639 and 606 ms in its three measured phases, and shed 1.1%. `auction.toml` had 79, 250 and 75 ms, and shed nothing. Each is one run, and no answer was wrong.
A later run of `stops.toml`, at ec0d63de, shed nothing, and its worst wait was 238 ms. The p99 of the three seconds of the release was 205, 223 and 109 ms.
`stops.toml` does not isolate the stops, since its fall moves every book. With the core alone and no stops at all, that fall gave 2.6 times the fills and about 40% more processor time. `stops-alone.toml` was added for that reason.

## Attributes

A new logical column of the order would have made every snapshot under version 3, and every rollback, visit all orders to see that it is 0. So each attribute has a table of its own, keyed by order ID, and the order has a derived bit, which loading finds again.
A rollback needs no scan either: each feature reports its own orders as work to do.

## What the model caught

Its outputs agreed with the core's at once. It found two bugs in state, which the scenarios had missed:

- Loading stops by ID cleared a queue's extreme whenever the oldest stop had not triggered. A snapshot from the middle of such a cascade did not load.
- The note that a book had newly triggered could outlive its record, and gave the next record a step. A replica that had just loaded a snapshot would have differed.
