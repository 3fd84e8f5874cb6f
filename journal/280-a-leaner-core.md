# A leaner core

**Problem.** The witnesses' cores were the ceiling in a crash. [A prototype](../experiments/lean-core) of the trading path alone, with static tables at fixed addresses and no checks, made the same chain several times as fast. The goal was 3.5 times a8213a42 on `crash.toml`, and 2.5 times on `peak.toml` and on one book. **All three are missed.** The figures are in [performance.md](1423-earlier-figures.md#the-core-alone).

**Method.** The builds [took turns](../experiments/core-turns/lean/run.sh) on one tape in one JVM, with Java 25. Times are processor nanoseconds for a record, over the first three or four million records of the fall in `crash.toml`. Two copies of one build differed by up to a tenth, so a smaller difference is no finding.

## The choice

| Option | |
|---|---|
| Grow the prototype into the product | On the whole tape it decided in 568 ns, against 1,788 for all the work of a8213a42, in one run on a busy machine. But its state is static, so a process could hold only one core, and it has no bounds, growth, salt, snapshots or views |
| **Convert the core in place** | The rules stay as they read, and the earlier core is an oracle at each step |

We expected the prototype's layout to bring most of its gain. That was the main wrong guess.

## What each step gained

Each line is one sitting on a busy machine, unless it gives a range. Those are three sittings on a quiet one.

| Step | Before | After |
|---|---|---|
| Outputs are written once into a transcript, and hashed and published apart | 3,301 | 3,177, and 113 on the second thread |
| Wide rows are not checked while deciding, and requests are spared the table of sweep quotas | 3,177 | 2,712 |
| An order is held unpacked, and lies in one cache line. It no longer remembers its holding | 2,712 | 2,943 |
| Orders and holdings are found in buckets of one line, and rings begin at 512 orders | 2,943 | 2,076 |
| Levels lie in linked pages, and liquidations and lapses read ahead | 2,119 | 1,996 |
| All of those together | 2,749 to 2,784 | 2,067 to 2,186 |
| New pages, partial fills and the walk for funding read ahead | 2,067 to 2,186 | 1,906 to 2,072 |
| Margin takes fewer instructions and branches | 1,906 to 2,072 | 1,814 to 1,929 |
| Rows of one line are not checked either | 1,814 to 1,929 | 1,724 to 1,870 |
| 64 requests are read ahead, and not 128 | 1,724 to 1,870 | 1,634 to 1,737 |

The builds of the third and fourth lines had a wrong state hash, since an order that a request named was not weighed before it changed. The chains showed that at once, and it did not alter the work done.

These did not gain:

| Idea | Without | With |
|---|---|---|
| Reading 32 requests ahead; 256 | 1,634 to 1,737 | 1,702 to 1,779; 1,820 to 2,074 |
| No upkeep of seals and no invariants at all | 1,724 to 1,870 | 1,729 to 1,791 |
| More inlining, two ways; less unrolling (the whole tape, in separate JVMs) | 1,918 and 2,341 | 1,941 and 2,020; 2,273 |

## The second thread

Hashing and publishing take only about 100 ns, so the benchmark gains little from it. A replica should gain more, since that thread also copies into the rings and the archive. That gain was not measured by itself.

Messages are still numbered and encoded by the deciding thread. The prototype moves both, but the counts are state, and views and snapshots would then need both threads. By the profile, that is worth under a tenth.

The second thread helps only within a cycle. A standing pipeline would have shared the rings, the archive and the chain's history between two threads at all times, and would have added a hand-off to every quiet order.

Letting it fill the archive lost output at each snapshot marker, until the outsider found that ([C9](bugs/C9-the-archive-lost-output-before-a-marker.md)).

A cycle first read 2,048 records at once, which failed two tests. Roles' looks starved behind it (`RoleThreadsTest`), and a core that had stopped early had read past the digests that the stream keeps (`PoisonedRecordTest`). It now goes in steps of 256, and ends when a look waits. `MarginWatchTest` found that a hint for reading ahead could overflow and throw. Such hints must use only arithmetic that wraps.

## Reading too far ahead

The steps above were tuned on tapes in which nothing is late. In an overloaded venue, reading ahead took 57% of the witnesses' time, and the venue executed less than the release did. Each batch, liquidation and new mark could fetch up to 1,024 orders, on a guess at which would be met or had lapsed.

A batch now fetches at most three for each request. Any other walk reads twice as far ahead as it has come, from its eighth step on. In one pair of runs of the whole `crash.toml`, the venue executed 116,000 a second before and 206,000 after, and late outcomes fell from 5,096 to none. Neither run passed, the second because the load was late. We should have run the whole venue before trusting the tapes.

This step came after the long comparison below. The recorded histories show that it keeps the chain.

## The gain that did not carry over

In turns, the deciding thread was 1.6 to 1.7 times as fast as the core just before this work. Against a8213a42, `bench --core-only` then gave 1.13 times in the crash, and nothing on the other two workloads. We have not found out why. The turns used only the start of the fall, and their base already had this release's longer messages and new rules. They had no hand-offs between threads, and they read further ahead than the final code. Timing `--threads 1,2` is the first thing to try.

## The roofline, and what is left

A record in the fall touches about 21 cache lines, counted by hand, against the prototype's 15. Independent loads cost 6 to 10 ns here, so memory allows about 200 ns. On a state that fits the cache the earlier core took 984 ns, this one 698 and the prototype about 320. So neither half is near its bound.

On the quiet machine, reading ahead takes 28% of the deciding thread. First uses of rows that had been read ahead take about a fifth more. With a window of 16 most of those waits went, and reading ahead cost as much more. We think that a window touches more pages than the processor's translation buffer holds, but the guest has no counters to show it. The rest of the profile is flat: a field is reached through a ticket, a cursor and a slab, where the prototype has a constant address.

The next step would keep all of an account's rows in one page, outside the heap, behind one checked base address.

## The oracle

`core/scenarios/compare-with` ran every scenario beside the earlier core after the fifth step. After the last, it ran the fuzzer's fixed rounds and 100 million generated records, with a snapshot loaded by both cores in every 50,000. The chains agreed at every record.
