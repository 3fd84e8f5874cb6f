# 1320: Packing the history

## Problem

Release 0.5.0 stored under 200,000 requests a second in PostgreSQL, at about 200 bytes each, and was slower the larger it grew. The aim was 400,000 a second on eight processors, steady at ten times the rows, in half the bytes.
Users' SQL had to keep working, and 0.5.0 had to be able to take the database back.

## Where the time and the bytes went

This is the traffic of `peak.toml`, with 1.0 events and 0.17 fills a request, on eight idle processors of an EPYC, in three runs each, in turns.

| For a request | 0.5.0 | Packed | The limit, and how it was counted |
|---|---|---|---|
| The core, and making rows, on one thread | 1.9 to 2.3 µs | 2.0 to 2.3 µs | This thread allows 430,000 to 500,000 a second |
| Sorting, packing and CSV | 0.7 to 0.8 µs | 0.9 to 1.0 µs, on five threads | |
| PostgreSQL | 5.3 to 7.6 µs, in one process | 4.8 to 5.6 µs, in five | All three over eight processors allow about 950,000 |
| Requests a second | 138,000, 171,000, 182,000 | 376,000, 416,000, 358,000 | |
| Events, with their indexes | 168 bytes each | 57 | About 13, which is a pack without its header and keys |
| Fills, likewise | 234 bytes each | 314 | |
| In all; and WAL | 206; 265 | 117; 184 | |

The two `COPY` statements took 95% of the server's time, half each. Candles, totals and the commit took the rest. No function had over 5% of a profile; comparing keys in B-trees came first.
An event's row alone is 118 bytes, so no choice of indexes could halve the bytes while `order_events` was a table with its columns.

## Options

[The losers](../experiments/history-layouts/compare.sql) were filled with the same events, and only their bytes were measured. The traffic is that of `peak.toml` at 40,000 a second, which is the worst case for packs.

| Layout, in one run of `calm.toml` | Bytes an event |
|---|---|
| Rows as in 0.5.0 | 170 |
| Narrow rows, with codes for words | 132 |
| One narrow row for each order and batch | 124 |
| Rows as in 0.5.0, with no index at all | 121 |
| **Packs** | 84 |

That run includes the filling of the books, which packs well. Its trading alone took 165 bytes a request with the fills, so many quiet sessions at a calm rate miss the aim.

Packs of many accounts would not depend on the rate, but no index could find an order in them. A second pass that merges a block's packs would bring all traffic near 25 bytes an event, and needs no new format. Neither was built.

## The design

- **A pack is one session's events of one batch and one block of 64 order numbers.** Each field has the width of its largest value. The view reads it with `substring` on a string of bits, so PostgreSQL needs no extension.
- **An order's neighbours cannot make it slow to read.** Where amendments are most of a block's events, each order's go into packs of their own. An amendment with a new tag stays a row, since a fill's tag needs an ordered index.
- **What no pack can hold is a row,** such as a cancel reason that the view does not know. Rewinding and mending turn the packs that they touch into rows, and then work as before.
- **Months inherit.** Attaching the old `fills` as a declared partition would read all of it. Days were ruled out because a search by order would lock thousands of indexes.
- **It waits until version 6 is final.** Release 0.5.0 takes a view for a table of a half-loaded dump.
- **Nothing is deleted by default.** Retention rewrites the packs, and moves what is left out of the month's table.

## Measured

Four runs shared one machine and its disk, on eight processors each, so these rates are lower than those above. Three runs each, in turns; the host withheld at most 10 processor-seconds of a run. The workloads are the shortened copies in [the experiment](../experiments/history-writer/run).

| Traffic | 0.5.0, thousands a second | Packed | Bytes, before and after |
|---|---|---|---|
| A real venue of 5,000 sessions, with three processors for the role and the server, while it writes a backlog | 147 to 210 | 505 to 811 | 185 to 191; 48 to 49 |
| `spot.toml` | 111, 158, 175 | 444, 523, 486 | 192; 48 |
| Its rows again, without the core | 132, 140, 178, to 13 million rows | 847 to 892 at first, and 1,133 to 1,190 at 150 million; never under 621 | |
| `peak.toml` | 98, 145, 165 | 325, 322, 323 | 206; 116 |
| The same in the old layout, with the indexes of V7 and V9 | | 110, 140, 130 | 206; 221 |
| `small.toml` with tags | 105, 95, 112 | 225, 265, 221 | 247; 121 |
| `crash.toml` | 42, 59, 69 | 81, 79, 80 | 493; 538 |

The real venue's figures are samples of 3 s, without those in which the writing began or the backlog ran out. The long run was to reach 230 million rows, and ran out of its time at 150.
V7's two indexes cost a fill 64 bytes, and V9's 14. Their time is lost in the noise here: the server took 6.8 to 9.4 µs a request with them, and 5.8 to 10.7 without.

What each step gains by itself, on `peak.toml`:

- Batches of 250,000 rows in place of 100,000 took the bytes from 137 to 116, in one run each.
- Packing saved about as much of the server's time as the new indexes of fills and the contention cost. So on this traffic the rate is the gain of the four connections. On `spot.toml` packing itself took the server from 5.5 to 9.3 µs down to 2.3 to 2.5.

| Median read, ms | 0.5.0 | Packed |
|---|---|---|
| 50 ended orders, of an ordinary account; of the busiest | 16 to 19; 15 to 19 | 26 to 28; 101 to 155 |
| The same with 1,000 fills; with ten million | [Over 5,000 with ten million](902-totals-of-an-orders-fills.md) | 60 to 72; 61 to 69 |
| 50 fills | 0.9 | 1.7 to 2.0 |
| A tag that is not there | 0.5 | 5 |
| A user's SQL for one order, of an ordinary account; of the busiest | 0.2; 0.2 | 0.3; 54 to 86 |
| A user's SQL over 7 million events | 1,000 to 1,300 | 5,200 to 5,900 |

The busiest account's page looked up every ending in its slice. It now stops at a full page, which has not been timed in turns.

[A trading venue](../experiments/history-writer/roll) went from 0.5.0 to this build, back, forward and into the packed layout. `reconcile` found no difference at any step, and the first rows kept their digest.

## Wrong guesses, and what stands in the way

We expected a pack to cost the server 4 µs, and a fill 8. They cost about 9 and 14, and a fill nearly 20 in a crash. We suspect that the four connections meet on the last pages of the indexes by record and by book, but have not shown it.

- **Fills miss both aims.** They are rows with five indexes. Sharing them out by record, and not by account, is the next thing to try.
- **The role's one thread is the limit on ordinary traffic.**
- **After the node has been away it still replays twice,** and wrote nothing for the first 15 to 22 s of a backlog of ten million.
- **Fills that the history lacks cannot be read on the web.** A period that it has whole is now answered, however far behind it is.
- **Pruning took 17 µs an event** on full processors, so it keeps up with about 60,000 a second over a day.
- **Random tags go into one index a month,** which was measured only while it fitted in memory.
