# 180: A small venue, and a quick start

**Problem.** `./meridian up` took 4.4 GB, and should take under 1.5. A restarted front end should take logins within 2 s. Neither may cost a real venue
anything at peak. All figures are from a machine of 32 processors on which other work kept 20 to 100 threads runnable, so the times are noisy.

## How we count

We add up `Pss` from each process's `smaps_rollup`, which counts a page that several processes share once. Adding up `Rss`, as `ps` shows it, counts the
JVM's own library thirteen times, so we give that too. Both miss heap that ZGC has committed but not touched, which is real memory: with `-Xms512m` that was a further 400 MB for each
sequencer. Under the options of `up` it was about 15 MB in the one sequencer that we looked at.

| | Processes | Pss, MB | Rss, MB |
|---|---|---|---|
| Before | 19 | 4,090 | 4,502 |
| The compact layout, rings that take memory as they fill, and `up.options` | 13 | 1,402 | 1,724 |
| The same after 11 minutes | 13 | 1,463 | 1,813 |
| **With `segment_mb = 16`**, 10 s after the start | 13 | 1,328 | 1,665 |
| The same at the instant of the first trade, three starts | 13 | 1,569; 1,380; 1,562 | 1,890; 1,702; 1,883 |
| The same after 19 minutes | 13 | 1,372 | 1,732 |
| The same with `--traders`, an open console and a fence, after 80 s | 14 | 1,625 | 2,010 |

**By `Rss` the goal is missed.** The smallest JVM that we could make of a relay had 100 MB of it besides its ring, so thirteen cannot fit. Only
fewer processes would do, and then `up` would not survive the loss of any node, which is what people try on it. Sequencers also keep their newest Raft entries
in memory, so an idle venue should grow for some hours until its first segments are full (reasoned).

| What we changed | Saves | For whom |
|---|---|---|
| The heap starts at 32 MB, and ZGC collects the young once a second and gives pages back | About 65 MB of each sequencer, and what it had committed | `up` only |
| The JVM gives freed native memory back | About 20 MB a process, most of it the compiler's | `up` only |
| `segment_mb = 16`, which makes five rings 8 MB instead of 32 | 120 MB | `up` only |
| Relays have options of their own, without huge pages or 64-byte alignment. That alignment had also turned the JDK's archive of classes off | About 35 MB each | Everybody |

The options of `up` limit nothing, but smaller segments mean more checkpoints (017). So `bench` and deployed nodes get neither. In two pairs of runs at 100,000 a second neither
side had an allocation stall, and processor time for a request was 57 and 77 us with them against 85 and 64 without. The load generator was starved in all four, so the latencies say nothing.

We turned down two larger savings. The serial collector for sequencers saves about 40 MB each, but then `up` would not run what a venue runs (053). Leaving out the optimising compiler was only reasoned about, and would make it several times slower.

## The start

From `up` to a first trade took 5.6 to 7.8 s in four runs, and 8.8 to 9.5 s in three when the machine was at its busiest. A node's start is nearly all class loading, one library after another: 0.25 s until the command line is parsed, 0.4 s for the
cluster file, and 0.35 s for Netty. With keys there was another 0.35 s, in which Netty started Bouncy Castle in order to read a key.

| Option | From the start of the process until it is ready, s | Cost |
|---|---|---|
| A relay with the JDK's own archive of classes | 0.77 to 0.92 | |
| A relay with a static archive of all our classes | 0.59 to 0.74 | 17 to 20 s and 140 MB for each build |
| A front end with four roles, on a far busier machine | 1.97 to 3.85; with keys, 2.5 to 5.1 | |
| **The same, loading the three libraries side by side, and reading keys with the JDK** | 1.13 to 2.12; with keys, 2.95 to 7.7, and all but one under 3.5 | Two small classes |

We had expected the archive to settle both questions, and built it first ([experiments/class-archive](../experiments/class-archive)). It saved about 10 MB of a process's `Pss`, and
*added* about 25 to its `Rss`. Unlike the cache in 054 it is refused when a jar has changed, on Java 17 and 25. But a fifth of a second does not pay for tripling every build.

Killed at 100,000 requests a second, a front end for orders was ready 1.12, 1.39, 1.84 and 2.01 s after it was started again. On an idle venue, with 70 other threads runnable, it took 1.4 to 1.6 s, and **with keys 1.9 to 2.3 s**. We had no quiet machine, and have not measured it with keys at peak.
