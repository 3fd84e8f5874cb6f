# 1810: The deciding thread, to a tenth of a percent

## The problem

The deciding thread takes 1.7 µs for a record of the target's fall on a loaded host, and 1.4 is needed ([1420](1420-the-targets-last-runs.md)). [1220](1220-one-thread-and-lanes-again.md) and [1400](1400-small-steps-on-the-deciding-thread.md) could not see less than 3%, so
we hoped that many of the steps that they dropped were worth 1 or 2% each. **They were not, and the goal is missed. The thread is 1 to 3% quicker on a loaded Zen 5 machine, and no quicker on an older processor.**

## Method

Two JVMs [play one tape](../experiments/paired-batches/README.md) with opposite choices for each 256 records, so what those records cost cancels out. With two such pairs the standard error is 0.1 to 0.15%, and a choice that did nothing showed -0.3 and -0.1%.
It cannot see an effect that outlasts a batch. Whole builds took turns instead, with three to five copies each, which tell about 1% apart. All of this ran on a Zen 5 machine with up to four times as many busy threads as processors, so the figures are those of a loaded host.

*Thin* is the target at 250,000 a second, with the takers of 600,000 and books that keep a quarter of their depth. Its profile is close to that of real witnesses while makers are shed.

## What is in the product

The figures are changes in time, in percent. No output or hash changes.

| Step | Crash | Target | Thin | Batches with many proposals |
|---|---|---|---|---|
| Reading ahead loads into the compiler's blackhole, and not into a sum | **-3.3** | **-3.2** | | -1.9 |
| A narrow step is filled up to 64 lines, and not 32 | -0.3 to -0.7 | -0.3; -0.4 | -0.3 | 0 to +1 |
| A fill's estimate of profit is fetched with its batch, and no longer kept back in a list | -0.4 | | -0.4 | -0.4 |
| A taker's quota of meetings is fetched | +0.1; -0.2 | -0.1 | -0.3 | |
| A counterparty's session and cash are touched while its position is sought | | -0.3 | -0.4 | -1.0; -1.3 |
| A liquidation fetches the line with its book's band | | -0.2 | -0.1 | -1.1; -0.5 |
| It fetches up to 15 makers, for a third of its position, and not 3 for all of it | | -0.3 | -0.2 | -0.8; -0.4 |

An addition waits in the processor's scheduler until its line has come, so a sum limits how many lines are under way. In C, a burst of 128 took 9.1 ns a line with a sum, 7.1 without, and 6.9 with the prefetch instruction.
The price is an experimental option of the JVM. Without it and its property, the sum is used as before.

### All of them together

**The steps do not add up,** as in [502](502-what-is-left-in-the-deciding-thread.md). Whole builds took turns through the first 9 or 10 s of each fall, and ended on the same chain. These are times against the build without the steps, by the median turn.

| | Crash | Target | Thin | Peak |
|---|---|---|---|---|
| The loaded Zen 5 machine, three copies | 0.980, and 0.967 by the sums | Not finished | 0.988, and 0.972 by the sums | 0.96, for the blackhole alone |
| The same, without the blackhole | 0.993 | | 0.988 | |
| A machine of 32 processors that ran nothing else, three runs of two copies | 0.994; 0.996; 1.005 | 1.002; 1.006; 1.004 | 1.000; 1.002; 1.004 | 0.998; 1.016; 1.004 |

That machine was a Zen 3 or 4, played five tapes at once, and withheld 61, 5 and 1 processor-seconds. A record took about 1,950 ns in the crash, 1,330 in the target, 1,900 on the thin tape and 870 at the peak.
[631](631-the-prefetch-instruction.md) also found its gain only on Zen 5, and we still do not know whether the processor or the load makes the difference. The steps stay because they cost nothing where they gain nothing.

## What version 7 costs

[1592](1592-what-version-7-costs-a-plain-order.md) had estimated 5% on plain orders. With four copies of each build in turns, on `peak.toml` as each had recorded it, **it is 1.5%:** 0.6.0 took 1.000 to 1.029, version 7 took 1.021 to 1.044, and with the blackhole 0.978 to 1.021. So it is won back on Zen 5, and presumably not where the blackhole gains nothing.
We found no single cause. A plain order passes about six new tests, for stop-losses, dated tags, replayed requests, feeds, position limits and isolated pools. We put them at 70 instructions of about 4,000, but counted only the first, which has 26.

## What lost

| Idea | Change in time, % |
|---|---|
| Valuing ahead the senders whose margin is in doubt | Crash 0.0, target +0.5 |
| Fetching no cash for a book that uses none | Crash -0.1, target +0.3 |
| Touching a maker's next lines just before their use; a new order's | +0.1 to +0.3; +0.3 to +0.5 |
| Batches of 32; 43; 86 | +2.0; +1.2 to +1.6; 0.0 |
| A mass cancel's search with one branch for each bucket; with loads ahead of it | +0.4; +0.1. It waits for memory, at 4.4 ns a line |
| Fetching four of a proposal's names with its batch; all, once the first is not enough | Thin +1.3; +1.1. A deleveraging uses three names on average, and we think that most are still in the cache |
| Deeper or larger inlining, conditional card marks, no spills into vector registers, aligned code | -0.8 to +1.2, which is within the copies' spread |
| A warm-up that liquidates 4,500 times, and not 150 | The first second of liquidations took 40 ms and not 53, and the whole fall as long as before |

The warm-up was our best guess for the dear seconds, since real replicas compile for 0.3 to 0.5 s in them. It does keep the first proposal from discarding the compiled reading ahead. But most of a liquidation was still compiled only in the fall.

## Where the time goes

| For a record of the crash | Count | Share |
|---|---|---|
| Instructions, by stepping through two batches | 8,000 in 63 calls, and no method has over 4% of them. Methods that only compute take 0.55% for each hundred | About 45% |
| Bursts of reading ahead | 18 lines in 0.43 bursts, by a simulated cache. The target has 11 in 0.30 | 14 to 19% |
| First uses of those lines, and 0.5 misses that nobody foresees | At a few dozen loads | About 20% |
| Wrong guesses at branches, and cold code | Four cores in one JVM decided each batch in turn, and the last three were 7% quicker than the first | 7% or more |
| Handing the transcript over, and waking the second thread | | 3 to 5% |

- **Huge pages are in use** for the heap, the compiled code and all but the first 512 KB of each table: 1.83 of 2.0 GB. The host's pages are small all the same. A chase that fits the second cache takes 4 ns a step within few pages, and 6 to 10 across many.
- **Little is left that decides nothing.** A whole witness spends about 6% of this thread outside the core, and half of that on the hand-over and the waking. Encoding and the chain's hash are already on the second thread.
- **A dear second has more work, and not slower work.** A fill costs about as much as a resting order, a taker has several, and a liquidation takes 2 to 4 µs here. Makers' cheap requests are shed first, so a throttled venue's records look dearer still.

## What stands in the way

The time is spread evenly over the rules' own arithmetic, and a loaded host makes all of it 1.5 to 2 times as slow. We estimate that a further tenth would take some thirty edits of 0.3% each. Only [lanes](1010-lanes-under-unchanged-rules.md) or a core that is not shared give more.

## Wrong guesses

- That the samples on first uses are lines which a neighbour has evicted. At the dearest such load, timed call by call, 99% hit a cache.
- That the gains of paired batches would add up to 5% in whole builds.
- That a miss which is foreseen is saved. In a liquidation 30 to 45% of the makers had not been fetched, and fetching them gained under 1% of such batches.
