# What the deciding thread gained, and what is left

**Problem.** The deciding thread is the venue's ceiling. The goals were 1,000 ns a record on the tape of `target.toml`, in its worst second too, and 3.5 and 2.5 times the speed of a8213a42. **All are missed.**

**Method.** Each build had a JVM of its own, and they [took turns](../experiments/core-turns/flat/README.md) of 100,000 records on one processor of a busy Zen 5 machine, with Java 25. Times are the deciding thread's processor nanoseconds for a record.
Two copies of one build differed by up to 3%, so a smaller difference is no finding. A step was timed on the first 4 to 14 million records of the fall.

## The result

| The first 33 million measured records of `target.toml`, three copies of each | All | The worst 600,000 |
|---|---|---|
| 0e6e243c | 1,336; 1,416; 1,392 | 2,225; 2,439; 2,619 |
| 7f520c0d | 1,056; 1,064; 1,043 | 1,589; 1,578; 1,522 |

The timed process of `bench --core-only` ran three times for each build, alternately, on three processors of the same machine, one of which it shared with the run above. These are wall nanoseconds for a request. There is no run on a quiet machine here: the one that we began failed in its build.

| | a8213a42, one thread | 7f520c0d, two threads | Speed, by the medians | Processor time, before and after |
|---|---|---|---|---|
| `crash.toml` | 2,338; 2,011; 2,401 | 1,423; 1,073; 1,217 | 1.9 times | 2,565; 1,563 |
| `peak.toml` | 1,032; 993; 1,133 | 458; 664; 572 | 1.8 times | 1,095; 725 |
| 90% on one book | 1,224; 839; 993 | 664; 584; 694 | 1.5 times | 1,063; 817 |

## What each step gained

| Step, against the one before | `crash.toml` | `target.toml` |
|---|---|---|
| [Flat memory](501-flat-memory.md) | 0.90 | 0.90 |
| A liquidation's account and sweep are read ahead with its batch, and deleveraging stops once nothing is wanted | 1.04; 1.01 | 0.90 |
| An order remembers its holding, and a spot buy finds its balance without the index | 0.91 | 0.80, with the step before |
| A sweep is read ahead by whole pages, and a funding sample as far as it must go | 0.94 | 0.96 |
| Fewer instructions to move to a row and to write it | | 0.95 |
| Copies without loops, a new best page without a search, and less reading ahead in ticks | 0.95; 0.93 | 1.01 |

**These do not multiply.** The first five would come to 0.76 in the crash and 0.66 on the target. Timed together they gave 0.84 to 0.86, and 0.76 to 0.79. Most steps were timed once, and we kept those that looked good. Trust only the totals.

Two changes were not timed, since a tape has neither case. The scrub, which was 3 to 4% of a witness's profile, now reads in the background; that moves the work and saves none. And a proposal whose count has passed is read ahead no further.

Deleveraging had looked up all 16 counterparties after the first had been enough, which was 5% of the target's profile. Two of our own mistakes first made the third step a loss: a sweep that wanted nothing more walked on to its limit, and a mass cancel's levels were not fetched.

## What gained nothing

| Idea | `crash.toml` | `target.toml` |
|---|---|---|
| Reading 32 requests ahead; 128 | 1.04; 1.09 | 1.06 |
| Touching each request's lines again just before it | 1.02 | 1.00 |
| Keeping 8,192 empty pages, and not 256 | | 1.00 |
| Rings for every large account | | 1.15 |
| A word of books for each bucket, so that a mass cancel reads an eighth as much | | 1.00; 1.00 |
| Initial margin in fewer instructions | 1.00; 1.00 | 1.02; 1.01 |
| Six fewer branches that are coin tosses | 0.99; 1.01 | 1.00; 1.00 |
| Leaving busy books out of reading ahead | 1.01; 1.02 | 1.03 |
| Telling the compiler which methods not to inline, in several sittings | 0.96 to 1.05 | 0.99 to 1.01 |
| Compressed references | 1.09 | |

Reading ahead for the roll call left its share of the profile as it was, since accounts lie in order. Without seals and without most of the state hash, which cannot go, the crash would take 0.92.

## The roofline

In C on this machine a load that misses takes 230 to 310 ns, and 6 to 10 among independent ones. A prefetch instruction does no better than a burst of loads. Once 1,000 lines have been fetched, the first use of each still takes 13 ns, so a longer batch loses what it saves.

By a simulated cache of 512 KB, a record of the target fetches 12 cold lines in 0.28 bursts, and misses 1.2 more, beside the 6 that mass cancels read in order. Before, it was 11 in 0.55 bursts, and 1.9. Memory so allows about 200 ns.
But a state that fits the cache still takes about 600 ns, for about 5,000 instructions, and no method has more than a twentieth of those. We counted them by stepping through 500 records, which is rough.

So each further hundred instructions is worth about 1%, and we know of no large piece that is left. A stage before this thread was not built: decoding and copying are 3% of the profile, and it would have to hand its results over.
Ledgers on other threads were not built either, since [170](170-four-threads-gain-two-fifths.md) paid nearly three times the processor time for two fifths.
