# What else was tried for the deciding thread

**Problem.** The target needs slack in the deciding thread ([580](580-the-target-again.md)), and [631](631-the-prefetch-instruction.md) would give it only 7%. The ideas that were left were each worth about 1%, and [502](502-what-is-left-in-the-deciding-thread.md) could not see less than 3%.

**Method.** A way of reading ahead changes no state, so one core can [change its way at random](../experiments/core-turns/prefetch/README.md) for every 256 records. Each batch's processor time is set against its neighbours'.
On 10 to 24 million records of the target's fall, on a busy Zen 5 machine, the standard error is 0.25 to 0.4%. A bit that did nothing showed +0.3 and +0.1%. It cannot see an effect that outlasts a batch.

| Bits | Trial | Change in time, % |
|---|---|---|
| 12, 13 | The prefetch instruction, against loads by fours | -7.0 |
| 18 | Fetching for the next 64 records between the records of these 64 | +6.3 |
| 21; 22; 20 | Against that: groups of 32; beginning half way through; sweeps that allow for the group before | -1.1; -2.4; +1.0 |
| 19, 24 | Prefetching each request's ten lines again, one request early | +1.3. The prefetches gain 1.2, and listing them costs more |
| 17 | Issuing each part of a step as soon as it is listed | +1.5 |
| 7 | Prefetching the index that a mass cancel reads | +1.5 |
| 3 | Letting the last narrow steps of sweeps go on beside the others | +0.6; +1.3 |
| 1 | Leaving out books that the last batch used | -0.6; -0.2; -0.5 |
| 11 | Reading ahead leaves a hint of each order's page | -0.5 |
| 2 | Fetching only the part of a page that lies ahead of a sweep | -0.2; -0.3; 0.0 |
| 4 | Fetching only the account for a proposal that is too late | -0.1; -0.1; +0.3 |
| 10 | Passing over a counterparty that has nothing left | -0.2 |
| 8; 15; 16 | Fetching takers' quotas; sessions before books; all other lists by the instruction | 0.0; 0.0; -0.1 |
| None | Batches of 43, 86 and 128, with loads | +0.3 to +0.5 |
| None | A mass cancel reads its index in eight streams | +7.5; +9.3 |

None is in the product. The pipeline was our best hope, and it lost. In C, prefetches that were spread among other work cost 65 to 100 ns each, and those in bursts of 48 about 20. We think that one which misses the TLB holds the processor up, but the machine has no counters to show it.

These needed a JVM each. With turns of 20,000 records, copies of one build differed by up to 2%.

| Trial | Time |
|---|---|
| No test of whether a row needs care, as a bound on what a cheaper test could gain | 1.02; 1.01. After a replica's warm-up, 0.98 |
| A word of books for each bucket, again | 1.03; 1.01 |
| Five sets of the compiler's options: deeper inlining, more inlining, plain loops, conditional moves, AVX2 | 0.99 to 1.01 |

## The roofline

This machine's shared cache holds nothing for us. A chase through 1 MB takes 8 ns a step, one through 2 MB 183, and one through 1 GB 320. That is probably why a second thread that read ahead lost in [310](310-where-the-gap-to-the-prototype-lies.md), and we did not try it again.
A burst costs about 400 ns, and 6 more for each line. A record needs 0.27 bursts for 11 lines, which is 175 ns of its 1,150, and with the instruction reading ahead waits about that long.
It misses about one more line, at dozens of places, of which none is worth 1%. Taking instructions away gained nothing, so we think that the rest goes on wrong guesses at branches and on the second cache.

So a large gain needs the work of a record to be split among threads, at the price that [170](170-four-threads-gain-two-fifths.md) found.
