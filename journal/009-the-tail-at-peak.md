# 009: From a p99 of 100 ms at peak to about 9

**Problem.** Journal 006 left peak at a p50 of 10 ms and a p99 of 95 to 165, and proposed a new kind of process. Before building that, we ran
the same build at 200,000 a second. It used 21 processors instead of 25.5, and most seconds had a p50 of 2.7 ms and a p99 of 5 to 7. So the
design could meet the goal, and what we needed was a third less work for each message, no thread near its limit, and fewer rare stalls.

**Method.** Two tools did most of it, and both are in [experiments/scheduling](../experiments/scheduling). One logs every duty cycle and commit
that takes over 3 ms, in every process, on one clock. The other changes a setting every five seconds *within* a run, because two runs of one
build differ by more than most of these settings do.

**What was kept**, in order. Each line is one short run at 300,000 a second, so small steps are noise.

| | p50, ms | p99, ms |
|---|---|---|
| The start | 9.5 | 61 |
| Sockets without Netty's channels (034) | 9.8 | 71 |
| Two desks in each of five gateways (067) | 5.3 | 20 |
| A cheaper core, and less around it (044, 023): the calm seconds of a run | 3.7 to 4.1 | 8 to 12 |
| The rest of the core's gain, and a pace for busy sockets (below) | 3.4 | 8.3 |

**Stalls that the log found.** Every replica stood still for 15 to 25 ms at the same record, whenever a table grew: fresh memory costs about
5 ms a megabyte on these machines. It is now touched in the background (045). What remain are young collections of about 13 ms, in one
gateway or load process every few seconds. They set p99.9, and not p99.

**A pace for busy sockets.** A thread with thousands of sockets looked at them whenever it had nothing else to do, and usually found one or
two ready. Medians of the seconds in each setting:

| Time between looks: load, desks | Busy processors | p50, ms | p99, ms |
|---|---|---|---|
| None | 20.8 to 22.1 | 3.2 | 7 |
| 300 µs, none | 20.2 to 21.0 | 3.1 | 7 |
| 300 µs, 300 µs | 20.0 to 20.1 | 3.1 | 6 |
| 500 µs, 500 µs | 19.5 to 19.7 | 3.5 | 6.5 |

We took 200 µs, to which the kernel's timer adds 50. It buys slack rather than latency, and costs a quiet venue about 0.1 ms at each end.

**Scheduling: tried, and not kept.** Eight processors were idle while threads waited for one, nine seconds in every second between them.

| Setting | p50 of its seconds, ms | Why not |
|---|---|---|
| Unchanged, with the old core | 4.3 to 5.6 | |
| Processors divided among sequencers, order path, load and the rest | 2.9 to 3.2 | The best. But the feeds' share was too small, and they fell 0.7 s behind |
| The same with the cheaper core, in two runs | 2.5 to 3.7; 2.9 to 3.5 | Undivided, those runs had 3.7 to 4.6 and 2.8 to 3.9. On a slower, saturated machine no division helped |
| Four processors for the sequencers alone | 3.5 to 4.8 | Within the noise |
| Short time slices for the order path | 4.2 to 5.7 | No gain |
| Real-time priority for sequencers and relays | 10 to 24 | Worse; we did not find out why |
| The idle class for replicas off the path | 2.8 to 3.6 | Feeds and liquidations would starve just when they matter |
| Yielding after each busy cycle | 2.9 to 3.7 | No gain |
| A nap of 20 µs after 1.5 ms of work, to be placed afresh | 3.1 to 4.0 | No gain that we could see |

A fixed division needs to know each role's cost on the machine at hand, and turns a wrong guess into a backlog beside idle processors. A venue
with a machine for each role has it anyway.

**What is still there.** In one run, a replica here and there fell behind for up to half a second with no long cycle, and p99 was 31 ms. It
looks like two of them left on one processor. The nap above was aimed at that, but the runs that tried it had no such spell either way.

**The second machine** is slower in the kernel: sockets alone take 12.7 processors there, against 11.2. With the cheaper core's first version
it was 26 to 28 busy, and its host withheld up to 4 more. [docs/performance.md](../docs/performance.md) has the outcome. Socket-only front ends would
now save about 1.6 processors, which would not close that gap.

**The yardstick moved.** We worked towards 9 ms, from bare consensus on the second machine. Measured afterwards on the first, it has a p99 of 3.0,
so the goal there is 4.6 ms. The venue is near that at 200,000 a second (4.8 to 5.3), and not at peak.

**Wrong guesses.** That the gateway's logins made its loss slow (034). That the disk made an election slow (016), or set the tail (024).
That a spike in p99 meant a stall in some thread.
