# 163: The first design's figures

This was the page on performance while every process that served clients ran the whole core. [docs/performance.md](../docs/performance.md) has the present design's.

**Under the present trading rules, the slower of our two machines fails `peak.toml` and the harder workloads on late outcomes.** The faster one has not been measured again.

Under the old rules, at peak, on one machine that also makes the load, **p99 is 5.7 to 8.0 ms, and a killed leader costs 90 to 120 ms.** The goal is a p99 within
1.5 times bare consensus, which was 6.2 ms or more in that sitting, so **it is met in some runs only**. A second machine is short of processor time at peak:
its p99 is 26 to 50 ms, and **`failover.toml` failed there**. No run on this page is known to have had a wrong, lost or repeated answer.

All figures are from `./meridian bench`, set up with what was then `--tuned` (pinned processors and several desks) unless they say otherwise, with fsync, certification and every role on, on Java 25. Both machines are virtual, with 32
processors, on shared hosts. **X** is an Intel Xeon whose processors behave as 16 cores. **E** is an AMD EPYC. Times are in ms.

## Under the present rules

These runs of `./meridian bench workloads/NAME.toml` are from E. The later sections' runs of a whole cluster predate the present rules.

| Workload | Settings | Result | p50 | p99 |
|---|---|---|---|---|
| `selloff`, three runs | Default | All passed | 4.4 to 4.8 | 32 to 37 |
| `peak`, one run | `--tuned` | **Failed** on late outcomes, and shed 90,174 orders in the warm-up | 16 | 124 |
| `peak`, one run | Default | **Failed** in the same way, and shed 52,662 | 37 | 115 |
| `crash`, one run | Default | **Failed** on late outcomes and drop copy's lag, and shed a third of the requests | 457 | 41,943 |
| `flood`, one run | Default | **Failed** on late outcomes | 204 | 13,369 |
| `storm`, one run | Default | **Failed** on late outcomes | 31 | 5,833 |
| `audience`, one run | Default | **Did not finish**: it was stopped after 190 s of draining, unchecked | | |

In three more runs of `peak` with `--tuned`, each after a run of the old rules, a usual second's p99 was 444, 118 and 20 ms, against 180, 61 and 11. The spread follows the time
that the host withheld. The core takes 27% to 52% longer for a message than it did. Journal entries [128](128-what-the-new-rules-cost.md) and
[152](152-the-first-design-on-the-new-workloads.md) have every run.

## Peak

`./meridian bench workloads/peak.toml`: 300,000 requests a second from 60,000 sessions. Bare consensus is
[the Ratis spike](../experiments/consensus-raft) with 256 KB preallocation, in the same sitting.

| On X | p50 | p99 | p99.9 | Market data, p99 | Drop copy, p99 |
|---|---|---|---|---|---|
| Bare consensus, before and after | 2.3, 2.7 | 4.1, 5.8 | 20, 33 | | |
| The goal, from the better of those | 3.4 | 6.2 | 25 | Twice the orders' | The same |
| `dd5c784`: all passed, with nothing shed and no election | 3.0, 3.2, 2.8 | **8.0, 7.2**, 5.7 | **129**, 15, 14 | 8.5, **14.9**, 7.5 | 8.8, 10.6, 7.8 |
| `5070b88`, which is nearly the same, one run | 3.0 | 6.8 | 33 | 7.8 | 7.2 |
| `97b1985` with [90% on one book](../docs/performance/one-book.toml), one run | 2.8 | 5.6 | 16 | 4.6 | 5.1 |
| In an earlier sitting: bare consensus | 2.5, 2.5 | 3.7, 4.0 | 11, 17 | | |
| `ac6a12e`, which freed its old files | 3.8, 3.4, 3.5 | 9.1, 8.9, 9.3 | 15, 74, 47 | 9.4, 10.2, 9.1 | 8.8, 9.7, 9.7 |
| In another, when the machine was faster: bare consensus | 2.1, 2.1, 2.1 | 3.0, 3.1, 3.0 | 9.7, 9.0, 6.6 | | |
| `d965f85` | 3.0, 3.6, 3.3 | 8.1, 11.6, 8.6 | 14, 44, 15 | 6.8, 10.2, 7.6 | 7.1, 9.3, 7.5 |
| The same with 90% on one book, one run | 2.8 | 7.1 | 13 | 5.5 | 6.1 |

The gain is mostly from [writing files again](029-reusing-files.md) instead of freeing them. A usual second now has a p99 of 5 to 7 ms. Three or four seconds in a run have a
stall of 20 to 60 ms, and the first run had one of 190. In the two runs in which we watched the disk, the stalls were not there, nor in time withheld by the host. We do not know their cause.

![The worst of the three runs of dd5c784, second by second: p50 in blue, p99 in orange, the worst in grey](../docs/performance/peak.svg)

| On E, two commits in turn | Result | p50 | p99 | Market data, p99 | Seconds withheld by the host |
|---|---|---|---|---|---|
| `6e815e6`, with the code of `ac6a12e` | All passed | 9.2, 5.5, 6.7 | 66, 24, 52 | 29, 23, 22 | 35, 4, 7 |
| `dd5c784` | All passed | 7.1, 5.8, 6.2 | 50, 26, 38 | **48, 61, 45** | 40, 7, 18 |
| In an earlier sitting: `d289af1` | **Failed**, passed, passed | 289, 31, 22 | 1,311, 187, 151 | | 241, 69, 26 |
| `0439723`, which [divides the processors](037-seating.md) | All passed | 14, 6.9, 7.3 | 166, 40, 39 | | 44, 7, 10 |

So on E the newest gain is within the spread of the runs, and the feeds wait twice as long, since they now [share a processor](039-who-needs-the-next-processor.md) with the sockets.
The load generator's own p99 there was 8 to 36 ms, which is counted in the orders'. Bare consensus once had a p99 of 4.8 to 7.0 there. The `baseline` commit (`a7b3e0e`) does not finish this workload.

A [jump](../docs/performance/jump.toml) from 40,000 to 300,000 with no ramp had a p99 of 10 ms in its first second (X, one run). Starting at 300,000 with nothing before it, the
worst second's is 13 to 54 ms, where it was 24 to 75 before sequencers [rehearsed](053-what-a-takeover-waits-for.md).

![Latency against load](../docs/performance/load.svg)

The solid lines are X, from three different runs. The dashed ones are the ramp with 48 replicas in [382](382-faults-of-the-first-design.md#scale), which saturated near 465,000 a second.
With 21 replicas a later build answered 718,000, rejections included. **The goal of a million is missed.**

## Average load, and a sell-off

On E, two commits at a time in turn; all runs passed. In `spot.toml` the leader is killed in the measured phase, which is most of the tail.

| | p50 | p99 | Worst wait |
|---|---|---|---|
| `spot.toml`, 40,000 a second: `baseline`, in an earlier sitting | 3.6, 3.6, 3.3 | 43, 67, 31 | 228, 261, 215 |
| `9948ec6` | 2.7, 2.4, 2.2 | 549, 16, 17 | 765, 146, 141 |
| `0041083` | 2.4, 2.4, 2.4 | 13, 11, 11 | 133, 117, 125 |
| `d289af1`, in a later sitting | 3.7, 2.7, 2.6 | 17, 15, 13 | 167, 143, 137 |
| `ac6a12e` | 2.5, 2.4, 2.4 | 13, 12, 13 | 146, 133, 133 |
| `6e815e6`, in a third sitting | 2.8, 2.3, 2.3 | 15, 12, 10 | 174, 131, 126 |
| `dd5c784` | 2.4, 2.4, 2.4 | 10, 10, 11 | 106, 93, 88 |
| `selloff.toml`, 100,000 a second: `9948ec6` | 9.2, 6.6, 5.5 | 53, 43, 36 | 148, 151, 99 |
| `0041083` | 3.0, 2.7, 2.9 | 9.4, 8.2, 9.3 | 26, 22, 20 |

## Faults at peak

`./meridian bench workloads/failover.toml` on X, on `97b1985`. All three runs passed, with nothing shed. These are worst waits.

| Run | Leader killed | Frozen | Cut off | Handover | Follower wiped | Gateway killed |
|---|---|---|---|---|---|---|
| 1 | 115 | 428 | 400 | 48 | 65 | 258 |
| 2 | 90 | 452 | 387 | 48 | 98 | 425 |
| 3 | 119 | 419 | 424 | 50 | 102 | 387 |
| `ac6a12e`, three runs in an earlier sitting | 191 to 325 | 559 to 584 | 413 to 469 | 63 to 70 | 57 to 87 | 384 to 421 |
| The goal | 600 | 600 | 600 | 100 | | |

![The second run, second by second](../docs/performance/failover.svg)

**On E every run failed, of the old build and of the new.** In that sitting E could not carry the rate: in four of the six, and in all three of the new build, outcomes were late from the first seconds, long before a fault.
We kept only each run's first five violations, which were all late outcomes, and so cannot vouch for the rest.

| On E, in turn | p50 | Leader killed | Worst wait | Shed, thousands | Seconds withheld by the host |
|---|---|---|---|---|---|
| `6e815e6` | 7,504, 51, 67 | 3,106, 1,237, 607 | 34,341, 3,097, 4,751 | 1,118, 1, 18 | 717, 7, 12 |
| `dd5c784` | 14,680, 171, 188 | 12,439, 8,758, 1,393 | 38,273, 8,782, 3,277 | 535, 237, 15 | 522, 23, 147 |

The new build had the worse p50 in every pair. The host explains some of that, but **we cannot rule out that it is worse on a machine that is over its capacity**.
On X at 480,000 a second for 16 s, two runs each in turn, we saw no such difference: p99 was 393 and 676 ms for the old build and 831 and 326 for the new, and each failed once on late outcomes at the start.

| On X, one run each | Rate | Result |
|---|---|---|
| `divergence.toml`, on `ac6a12e` | 300,000 | Passed. The right three were fenced, and were live again in 7 to 8 s |
| `catchup.toml`, on `ac6a12e` | 300,000 | Passed: live in 6.1 s from 166 million behind. p99 was 11.0 ms against the control's 11.3 |
| The same, before the processors were divided | 300,000 | Passed: live in 7.1 s from 165 million behind. But p99 was 23 ms against the control's 12, and **the goal is 1.25 times** |
| The same | 200,000 | Passed: live in 5.8 s from 160 million behind. p99 was 4.8 ms against the control's 5.3 |
| `upgrade.toml`, on `14df30d` | 300,000 | **Failed**: a sequencer stopped itself in the roll ([journal/026](026-a-search-that-lost-a-race.md)) |
| `upgrade.toml`, with that fixed | 300,000 | Passed. The roll took 125 s, with a worst wait of 139 ms. With 36 replicas the machine is full at peak (p99 127 ms), so the waits of 234 and 381 ms around the switches do not show what they add |
| The same, on `d965f85` | 300,000 | Passed. The roll's worst wait was 140 ms; at peak p99 was 246 ms, and the worst wait 553 |
| The same, on `97b1985` | 300,000 | Passed. The roll took 149 s, with a worst wait of **305 ms**; at peak p99 was 138 ms, and the worst wait 485 |
| [The switches alone](../docs/performance/switch.toml) | 150,000 | Passed. The worst waits were 42 and 51 ms, where the usual wait is 2.6 |
| The same | 100,000 | Passed: 38 and 35 ms. The goal is 50 |

## Where the time goes

| At peak on X, ms until an order is | At p50 | At p99 |
|---|---|---|
| Read by a gateway, and sent on | 0.55 | 0.7 |
| Stamped by the leader | 0.5 | 0.7 |
| Committed, numbered and in a relay | 0.9 | 2.9 |
| Applied by two witnesses and the gateway | 0.35 | 1.3 |
| Certified, and handed to the thread with its socket | 0.25 | 0.7 |
| Written, and read by the client | 0.35 | 0.55 |
| In all | 2.9 | 7.0 |

That is two traced seconds of a build close to `dd5c784`; [journal/036](036-what-an-order-waits-for.md) has the method. Of X's 19 busy processors, 7.5 are sixteen copies of the core, 4.5 the gateways' sockets, 4.5 the
load generator and 2.2 the sequencers and relays. E needs 24 or 25 for the same work.

## The core alone

`mvn -q -pl core/scenarios -am package -Pbenchmark -Dbenchmark.cases=peak,five-million,one-book,exchange-core`, on Java 25 on a busy X.
Each figure is the median of one run's five rounds, with a replica's JVM options unless it says G1. The first nine runs went side by side,
from traffic recorded beforehand; with five million orders that was 9 million messages instead of 12. The last two rows are older.
All of these predate the present rules, under which a message [takes 27% to 52% longer](128-what-the-new-rules-cost.md#the-core-alone).
A third to a half of that has since been [won back](172-rings-only-for-large-accounts.md).

| | Million messages a second | Goal |
|---|---|---|
| A million resting orders, three runs | 1.44, 1.49, 1.49 | 2: **missed** |
| Five million, three runs | 1.30, 1.45, 1.45 | 1.5: **missed** |
| 90% on one book, three runs | 1.67, 1.70, 1.72 | |
| Order types shared with exchange-core, one run each | 1.78 at 569 ns of processor each; with G1, 1.50 at 671 ns | Half of its time: met |
| exchange-core 0.5.3 on that traffic, one thread, G1, one run | 0.39, at 2,555 ns | |

The state was still growing in these runs, by 2 to 3 bytes a message, as accounts gathered positions; nothing else is allocated. A million orders retain 260 MB and
five million 957. [journal/047](047-a-third-round-on-the-core.md) says what the time goes to, and what was tried.

## The console at peak

With a browser on the same machine for a whole run of `peak.toml`, the page loaded in 0.4 s, redrew its nodes every second and its book twice a second, and
showed another book within 0.3 s. The run passed. Its p99 was 25 ms, with one stall of 200 ms; runs of that build without a browser had 7 to 25.

## Cost

With a million resting orders at 20,000 a second, a matching or risk replica's process takes 0.55 GB, a feed's or snapshotter's 0.7, a gateway's 0.75
and a relay's 0.16. A sequencer's levelled off at 0.77; in a run of `peak.toml` on `dd5c784`, after its rehearsal, one reached 0.93. At peak replicas took up to 0.2 more, before they dropped their warm-up's garbage. The stream
takes 50 bytes a message.

| What adds to that ([journal/027](027-where-the-memory-goes.md)) | How much | Where it ends |
|---|---|---|
| Positions, 64 bytes each | 3 MB a minute at 40,000 a second, and falling | When every account holds every perpetual: about 0.25 GB more (reasoned) |
| Old garbage | 1 or 2 MB a minute in a gateway, far less elsewhere | It is collected at 0.2 to 0.25 GB. The one such pause that we saw took 71 ms |
| A fence | 0.4 GB until the evidence is saved | It is given back, in a pause of 180 to 250 ms |

The [half hour](382-faults-of-the-first-design.md#half-an-hour) has not been run again since. While only prices tick, a compact witness used 6 to 7% of a processor on a very busy machine, and a risk
replica 4.5% ([journal/164](164-a-replicas-threads.md)).

Not measured: peak with TLS. We have not looked into why a switch of rules costs some 30 ms; compiled code being thrown away is our guess.
