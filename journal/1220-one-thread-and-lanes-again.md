# 1220: One thread, and lanes again

## The problem

The deciding thread is what limits the venue ([1280](1280-where-the-targets-time-goes.md)). The goal was 2.2 times the speed of 908eb3d2 on plain orders. **It is missed: on a quiet machine plain orders are no faster than they were.**
[Lanes](1010-lanes-under-unchanged-rules.md) stay out. What did gain is the traffic that no tape had held, which [1221](1221-reading-ahead-for-every-interface.md) describes.

## Method

Builds [took turns](../experiments/core-turns/flat/README.md) of 20,000 records on one processor of an overloaded Zen 5 machine. Those times are the deciding thread's processor time, and two copies of one build differed by up to 2%.
We counted instructions by stepping the thread through 200 to 400 records, which is rough, and cache lines with [a simulated cache](../experiments/one-thread) of 512 KB. The machine has no counters.

## Had the core become slower?

By 2 to 4%, and not by the 17% that 1010 had seen. On the crash, 908eb3d2 took 1,316 ns a record, and two copies of a54928fff 1,342 and 1,345. Allocation was not counted, but no profile showed any. We found these causes.

| Cause | Share of the profile | Now |
|---|---|---|
| Fractional fees had pushed an instrument's last field into a fifth cache line, which nothing read ahead | 1.0% | It has four lines again |
| Every record ended by following four chains of references, to lists of attached stops and isolated pools that are nearly always empty | About 0.4% | One flag, `LooseEnds` |
| Asking for the active version checked a row's seal and all its columns, and version 6 asks more often | Too little to see | A copy, which the scrubber checks |

## The floor of a plain record

| For a record of the crash | Count | Least time | In the profile |
|---|---|---|---|
| Cold lines that are read ahead | 17.5, of which 1.9 are not used | 210 ns, at the 12 that C takes for a line here | 19% |
| Bursts in which they come | 0.40, of which 0.14 are the narrow steps of sweeps | Each waits about 300 ns, however narrow | Part of that |
| First uses of those lines | 15.6 | 165 ns, at the 10.6 that C takes after a burst of 1,024 | 12% |
| Misses that nobody foresees | 1.0, a third of them while an account's index grows | Up to 300 ns | Not separated |
| Instructions | 6,500 in about 60 calls, from 110 to 120 KB of code | 325 ns, if six retired in each cycle at 3.3 GHz | The rest |

So this layout and these rules need about 700 ns without any unforeseen miss, and take 1,300. Hashing and encoding the output are already on the second thread, where they take 180. No method has over 4% of the instructions.

A first use is dear because of the translation buffer. With 16 lines to a page of 4 KB it takes 5 ns in C, and with one 10.6, although the guest has huge pages. After 4,096 lines it takes 26. The burst itself is only a seventh cheaper with 16 to a page.
Putting all of an account's rows into one page might therefore gain 5%. It was not built, since slabs, snapshots and the scrubber all take a table to be contiguous.

## What was tried

| Step | Time against a54928fff, by the median turn |
|---|---|
| The three above. The ends of chains are postponed, to fill the narrow steps of sweeps. A valuation fetches its books together, and a mass cancel its orders | 0.97 on the crash, 0.97 on the target, 0.99 on one book. The parts were not timed apart |
| The compiler's usual inlining; much more | 1.02 to 1.05; 1.06 |
| Half as much | 1.17 |
| Forcing it to inline 40 methods that have one caller | 1.00. It ran out of its budget, and called getters instead |
| Objects aligned to 8 bytes; that with compressed references | 0.99; 0.99 |
| No unrolling and no vectors | 0.99 |

Only the first row is in the product.

## On a quiet machine

The timed process of `bench --core-only` ran three times for each build, in turns, on a virtual AMD machine with 32 processors that withheld under 0.3 s a run. 908eb3d2 recorded the first 20, 12 and 8 s of the falls, and every run ended on one chain for each tape.
Seven or eight processes ran side by side, these on four processors each. The times are wall nanoseconds for a request.

| | 908eb3d2 | a54928fff | 850f53959 |
|---|---|---|---|
| `crash.toml` | 1,494; 1,789; 1,597 | 1,660; 1,675; 1,629 | 1,722; 1,610; 1,641 |
| `target.toml` | 1,529; 1,490; 1,601 | 1,536; 1,558; 1,508 | 1,483; 1,661; 1,726 |
| 90% on one book | 1,596; 1,602; 1,447 | | 1,547; 1,670; 1,819 |

**The 3% does not show here, and the last column's medians are 3 to 9% worse than the first's.** The ranges overlap. The comparison also has a flaw: the lanes below ran beside the last column only, and their threads spin. It was not repeated without them.

## Lanes with few spare processors

A witness of the target has about two processors to spare, and we would have taken lanes for 1.3 times there. These are the patch of 1010 on the target's tape, in the same sitting.

| | Processors | Wall | Speed | Processor time |
|---|---|---|---|---|
| No lanes | 4 | 1,496; 1,587; 1,621 | | 2,217 |
| Two lanes, in five threads | 4 | 1,340; 1,628; 1,468 | **1.08** | 5,323 |
| Four lanes, in seven threads | 8 | 1,131; 1,248; 1,214 | **1.31** | 7,150 |

So they need five more threads and over three times the processor time for 1.3, on every replica that must keep up. An order with a tag ends their batch, so the web and FIX would gain nothing. They remain [a patch](../experiments/lanes/README.md).

The lean books of 1010 were not written. Resting, removing and reading ahead for levels come to about 13% of the profile, so pages of 64 prices could save about half of that on one thread, and they would need a new bound on memory.
A thread that reads ahead for the core was not tried again either. It lost badly in [310](310-where-the-gap-to-the-prototype-lies.md), and a virtual machine cannot choose two processors that share a cache.

## Wrong guesses

- That inlining would take a quarter of the instructions away. It took 1 to 2%.
- That the narrow steps of sweeps were worth 2.5% by themselves, and valuations as much. All the steps together gave 3%.
- That there was nothing large left. That holds for plain orders, which were all that anybody had timed.
