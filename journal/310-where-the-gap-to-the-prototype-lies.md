# Where the gap to the prototype lies

**Problem.** After [280](280-a-leaner-core.md) the core was 1.13 times as fast as a8213a42 in a crash, and no faster at the peak. The goals are 3.5 and 2.5 times, and a prototype reaches them. **They are still missed.** The figures of the real command are in [performance.md](1423-earlier-figures.md#the-core-alone).

**Method.** Builds took turns on one tape in one JVM, with Java 25, on four processors of a busy Zen 5 machine. Times are the deciding thread's processor nanoseconds for a record. Two copies of one build differed by up to 3% at the peak and 8% in a crash, so a smaller difference is no finding. Each line below is one sitting. Instructions were counted by stepping the thread through one or two hundred records, so those counts are rough.

## The three side by side

| | a8213a42, all its work | The prototype, deciding | 2a908960, deciding |
|---|---|---|---|
| `crash.toml`, 13 million records | 2,155 | 597 (3.6 times) | 1,274 (1.7 times) |
| `peak.toml`, 4 million | 997 | 313 (3.2 times) | 692 (1.4 times) |

On a quiet Zen 3 machine the real command, which also wakes the second thread and counts its messages, gave 1.53 times in the crash, 1.36 at the peak and 1.34 on one book.

So the prototype itself only just meets the goal for a crash, with no seals, bounds, snapshots or salt.

## What each step gained

| Step | Tape | Before | After |
|---|---|---|---|
| Short events in place of messages; an instrument's terms in plain fields; a line for each side of a book; one change of the estimate for each fill | crash | 2,004 | 1,816 |
| The same | a state that fits the cache | 883 | 722 |
| Those, and a row reached in fewer steps, with one test for all rare cares | crash | 1,744 | 1,403 |
| The same | peak | 823 | 727 |
| A transcript handed over by a copy, and not by exchanging arrays | peak | 644 | 618 |
| That, and reading ahead along all chains at once; empty pages and holders' bits dealt with in batches | crash | 1,473 | 1,366 |
| The same | peak | 804 | 720 |
| New pages, the splits of an index and the first makers of a liquidation read ahead | crash | 1,446 | 1,441 |
| A sweep no longer takes orders for lapsed by their price; a ring is read from both ends | `twice-the-peak.toml`, a quarter as long | 1,719 | 1,622 |
| The same | its first million records | 2,386 | 2,006 |
| The same | crash | 1,405 | 1,423 |
| The same | crash, with orders that lapse after a twentieth of the move | 1,941 | 1,586 |

The last step came from counting cold lines. Makers' quotes reserve for a move of the mark, and so do not lapse, but reading ahead took them for lapsed and went on past them. As the fall began it fetched 26 lines a record, and now fetches 14.

The parts of a line were not timed apart. The step before the last took two thirds of the unforeseen misses away and gained nothing here. It stays, since a miss costs more on a machine with a slower shared cache; we did not measure that.

Events have a price. Publishing rose from 90 to about 190 ns in a crash, and from 42 to 85 at the peak, since the second thread now encodes.

## Why the gain of 280 had not carried over

A second thread cost the first about 100 ns a record, which was all that it took off it. At the peak one thread decided in 622 ns. With a second that is woken for each 256 records, it took 700. With one that naps and polls it took 644, and with the copy 618. A replica wakes its second thread, because a quiet order must not wait for a nap, and the benchmark does as the replica does.

## What would be gained without each cost

The [patches](../experiments/core-turns/events) take one thing away each.

| Without | Crash, with and without | Peak |
|---|---|---|
| Slabs: each table at one address outside the heap | 1,638; 1,478 | 756; 674 |
| Seals and the state hash | 1,334; 1,217 | 653; 575 |
| Numbering, clearing reports and the maker's session | 1,334; 1,308 | 653; 660 |
| Some branches that are coin tosses | 1,342 to 1,456; 1,427 to 1,503 | 614 to 631; 617 to 624 |
| Reading ahead | 1,334; 2,437 | 653; 1,449 |

We had expected flat memory to be the main difference, and 280 named it as the next step. It is worth a tenth. For that the state would leave the heap by which replicas announce their room, need `madvise`, which Java 17 cannot call, and need freeing by hand. So it stays out. Moving the numbering to the second thread, and changing what the state hash is, would gain too little to pay for a change of format.

These gained nothing either:

| Idea | Without | With |
|---|---|---|
| Slabs of 2 MB, so that their directory stays in the first cache | 1,415 | 1,501 |
| Reading 24 requests ahead; 128 | 1,415 | 1,550; 1,465 |
| Another thread reads ahead, and the first only touches or rewrites the lines on its list (crash) | 1,469 | 2,422; 2,221 |
| The same at the peak | 674 | 1,028; 1,015 |
| Less inlining, two ways; much more (peak, separate JVMs) | 632 | 735 and 741; 756 |
| No unrolling; no wide vectors (likewise) | 702 | 707; 705 |

One JVM option mattered. Without compressed class pointers an array's header is longer, so rows straddle cache lines, and the peak took 1,049 ns and not 702.

## The roofline, and what is left

A record in the fall touches about 17 lines that the last 400 records had not, and one at the peak about 10. The prototype fetches 17 addresses. An independent load costs 5 to 9 ns here in C, so memory allows about 130 and 75 ns. Touching them takes the core a fifth to a quarter of its time.

By phase, from the shares of each one's profile in a crash. The prototype's is of the first six million records and ours of all, so the lines are good to about a fifth.

| Nanoseconds for a record | 2a908960 | The prototype | Gap |
|---|---|---|---|
| Reading ahead: touching the lines | 293 | 180 | 113 |
| Reading ahead: listing them | 140 | 77 | 63 |
| Picking up makers and removing them | 134 | 43 | 91 |
| Checking and reserving new orders | 166 | 84 | 82 |
| Copying, form, session, allowance and handing over | 107 | 26 | 81 |
| Resting | 128 | 51 | 77 |
| Cancels and replaces | 82 | 25 | 57 |
| Liquidations and index prices | 96 | 47 | 49 |
| Settling | 105 | 61 | 44 |

Every phase takes from 1.6 to 4 times as long. What is not memory is instructions. The core and the prototype both ran about five a nanosecond.

| Instructions for | 2a908960 or just before | The prototype |
|---|---|---|
| Any record: copying, form, session, account, allowance | 700 to 800 | 190 |
| Checking and reserving a new order | 1,400 | 750 |
| Resting it | 830 | 450 |
| One side of a fill | 880 | 600 |
| Picking up a maker and removing it | 1,200 | about 330 |
| A whole record at the peak | 3,900 | not counted |

A profile misled us twice. It puts three fifths of its samples on loads, so we went after misses, and gained little. Before that we had guessed at half as many instructions as there are.

No one cause is left. The prototype's order remembers its position, its account holds its margin balance, it frees flat positions late and pages of 64 prices never, and it keeps no holders, touched accounts or sums of buckets. By the counts we put each at 2 to 6%; none was built. Here the first has no bits left in the order's line, the second none in the account's, and the third and fourth would let a trader take memory that the footprint does not count. All of them, with flat memory, might give 2.5 times in a crash. To go further, the work of one record must be split among threads ([171](171-guess-check-and-take-back.md)).

## Small batches, shed requests and sweeps

| Crash tape | a8213a42 | 2a908960 |
|---|---|---|
| One record at a time, deciding and publishing | 4,029 | 3,274 |
| Eight at a time, likewise | 2,738 | 1,883 |
| Every request shed (the peak's tape) | 128 | 64, and 31 to publish |

Among a million accounts, a meeting in a sweep of 1,000 took 0.76 to 1.23 µs before this work and 0.63 to 1.03 after, in six rounds each. That is too little to change a rule for, so eight meetings still count 24 µs. That allowance fills at about 1.5 million requests a second in a crash, which is beyond the core. A snapshot of that state stopped the core for 1.0 to 3.2 ms, and for 6.5 to 7.9 the first time.

## The oracle

Every timed build ended on the chain of the build before this work. `EarlierCoreTest` then ran 2a908960 beside 378f392b for 100 million generated records, and the chains agreed at each. After the last step, all the scenarios and the fuzzer's fixed rounds ran beside it, and so did the 100 million again.

## What failed on the way

Holding the holders' bits back until 128 had gathered made their slabs appear late in a quiet venue, which `StateGrowthTest` caught. They are now also written at each tick. A division by a table's width crept into the path for tables whose width is no constant, and showed only in the disassembly.
