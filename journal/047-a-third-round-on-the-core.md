# 047: A third round on the core finds little, and two million a second is still missed

**Problem.** Sixteen copies of the core are 7 of 21 busy processors at peak, and the goal is 500 ns a message against about 690.
**Apart from [046](046-an-estimate-of-margin-with-a-doubt.md), nothing in the core was worth keeping.**

**Method.** As in [044](044-cursors-and-an-index-for-each-account.md): builds take turns in one JVM, warm and cold, and their
chains must agree. New is that four to twelve such JVMs run at once with the builds in rotated order. **The first build in a JVM was
up to 6% slower than the others,** which at first made two useless changes look good; we did not find out why. A mean is now good
to about 1.5%. The machine was shared.

**Where the time is.** Stepping through 1,000 messages counted 4,200 instructions each, leaving out one tick, from 90 KB of code. Seals are 430,
hashing some 350 and reading ahead some 600. Without seals a message costs 7% less, so a hundred instructions are worth about 1%, and no
single place has more than a few hundred. Reading ahead is a quarter of the time, and using what it fetched
about an eighth more. The heap is wholly on huge pages (258 MB of 258). Yet a line just fetched takes 17 to 38 ns to read again in a
plain C program, and an independent load over 64 MB takes 20. We take it that the host maps the guest in small pages, which
we cannot see from inside.

| Tried, as a share of the cost without it | Warm | Cold |
|---|---|---|
| Touching the next request's session, account, index entry and order again just before its turn | 1.00 | 1.00 |
| Checking an instrument's 32 words in two loops, in the hope that both would be unrolled | 1.01 | 1.01 |
| Free rows on a stack, so that they can be read ahead | 1.00 | 1.00 |
| A: those two, an order's two lines touched together, and a mass cancel's scan by whole lines | 0.99 | 0.99 |
| A, and reading ahead the ladder and the second row of a level's chain | 0.99 | 0.98 |
| That, and a position's directory entry read ahead only if it will change | 0.99 | 0.98 |
| B: A without the scan, with slabs found without a bounds check and shorter loops for reading ahead | 0.98 | 0.98 |
| The tidy part of B: no stack, and only reading ahead unchecked | 1.00 | 1.00 |
| B, reading 256 requests ahead | 1.00 | 0.99 |
| Outputs written in whole words, so that hashing need not wait for the stores (against B) | 1.01 | 1.01 |
| Forcing the compiler to inline the store's methods; and also to leave rare paths out (order not rotated) | 1.01; 1.00 | 1.01; 1.00 |
| Slabs of 1 MB; of 8 MB; a fixed table of slabs that each cursor holds | 1.00; 0.98; 0.99 | 0.99; 0.99; 0.99 |
| **Off the heap, each table at one address** ([the patch](../experiments/core-layout)), two sittings | **0.89, 0.88** | **0.89, 0.90** |
| The same, but still in slabs; the same, but with cursors that hold and check a reference | 0.96; 0.90 | 0.96; 0.92 |
| Off the heap at one address, without the C library's setting for huge pages | 1.05 | 1.13 |

**Off the heap is again the best loser.** Most of its gain comes from not looking for a slab, which the heap cannot offer without
copying a table as it grows. It needs gigabytes of address space for each table, freeing by hand, and a setting of the C library
without which it is a loss. It would also take the state out from under `-Xmx`. That is too much risk for a tenth, and it would
still miss the goal.

**Not built** (reasoned). Pages for each account would spare the small tables, whose page entries are cached anyway, and would lose the
reuse of the row freed last. An order does not fit one line. A few recent orders beside the account's row would halve the
visits to its index, but add a line and a branch that is a coin toss.

**Around the core.**

| | Cost | Done |
|---|---|---|
| Scrubbing | 25 to 30 ms in 5 s, or 1.4% of a busy replica | Nothing |
| A gateway's retained output | 10% of the thread in this benchmark, half of it `link` | Its index is fetched in a loop of its own: 0.98, 0.98 and 1.01 in three sittings. A checksum in two lanes gave 1.00 |
| The venue's row, which `Follower` checked again after each record | 40 instructions | It no longer does. Too small to measure |
| The archive | 600 ns a message on each snapshotter: LZ4 360, gathering 130, sorting 70 | Nothing. Less LZ4 means a new format, or 2.6 times the bytes on the disk that Raft uses |

**Wrong guesses.** We expected a miss that is moved into reading ahead to become nearly free. It costs about as much there, once
listing it is paid for. We also expected the small gains to add up.
