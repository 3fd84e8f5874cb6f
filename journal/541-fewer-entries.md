# 541: Fewer entries save over a processor, and cost little time

## The problem

Sequencers and relays took about 2.4 processors at any load, because the leader made an entry whenever its disk was free. On separate machines the opposite limit held: four entries left close together, and orders then waited for the first to commit.

## What an entry costs

[351](351-what-the-sequencers-cost.md) had looked at the sequencers alone. [The experiment](../experiments/hops) counts the idle processors of a whole machine of 32, while designs take turns of 0.6 s. Each workload is one run, and times are in ms.

| Workload | Design | p50 | p90 | Idle processors |
|---|---|---|---|---|
| `spot`, 40,000 a second | As in 0.3.0 | 2.23 | 2.89 | 20.5 |
| | Statuses every 10 ms, and up to 16 in flight. The next rows add to this | 2.26 | 2.87 | 20.3 |
| | `O_DSYNC` | 2.23 | 2.77 | 20.8 |
| | **One entry in flight** | 2.23 | 2.80 | **22.2** |
| `peak`, 300,000 a second | As in 0.3.0 | 6.8 | 16.0 | 7.5 |
| | Statuses every 10 ms, and up to 16 in flight. The next rows add to this | 6.1 | 10.2 | 7.6 |
| | `O_DSYNC` | 6.5 | 11.8 | 7.4 |
| | The stream is forced every 2 MB | 6.6 | 12.1 | 7.4 |
| | **Entries are 2 ms apart** | 6.5 | 8.3 | **8.9** |
| | The same, and desks send once a millisecond | 7.3 | 9.9 | 8.4 |

So an entry costs the venue about 2.4 ms of processor time, whatever it holds.

## The rule

An entry waits 0.8 ms for each that is in flight. On one machine a commit comes sooner than that, so there is one at a time. Over a longer round trip they spread out evenly, up to 16, of which four may be large.
The same rule now covers a hiccup of the leader's disk. The interval that the load sets reaches 2 ms at 200,000 a second, where it did at 600,000.

In [the rig](../experiments/sequence-path) at 300,000 a second, sequencers and relays went from 2.07 and 2.34 processors to 1.59. Those runs were on a busy machine, and not in turns.

## The goal of 2.5 Y is still missed

At 40,000 a second p50 was 2.24 ms with Y at 0.56, which is 4.0 Y. These are its parts, in µs.

| The load's own sending and reading | Waiting for an entry | Replication, disks and commit | The core | Nine other hand-offs |
|---|---|---|---|---|
| 529 | 243 | 572 | 160 | 742 |

With the final rule, one run on another machine had a p50 of 2.61 ms with Y at 0.52, which is 5.0 Y, and took 7.9 processors where the run above took 9.0. The wait for an entry was 336 µs, and nearly every other step was longer too.
The two runs were not in turns, so the rule may cost up to 0.4 ms at this load, although the turns within one run showed no cost.

**A wrong guess** of [247](247-no-timers-on-the-order-path.md) was that several writes in flight would help. With one entry in flight no write waits for another, and the median is the same. No hand-off is worth over 7% by itself.
Aeron Cluster's echo was not run again, and was quicker then.

## An idle venue

`meridian up` collected every second, which kept its JVMs marking their code. Every ten seconds took it from 1.39 processors to 1.23 and added 43 MB, in one pair of runs side by side on busy processors.
**The goal of a quarter is missed.** What is left is 8,000 wake-ups a second in cold code, and no kind of thread has over a sixth of it. Only slower heartbeats in every part would reach the goal, and faults would then be noticed later.
