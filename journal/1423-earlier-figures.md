# 1423: The page of figures before it was cut to the current ones

This is docs/performance.md as it stood before [the last runs](1420-the-targets-last-runs.md). It keeps the older runs, and those of other releases.

**The venue misses its goal,** which is a crash at 600,000 requests a second among a million accounts, with nothing shed and a p99 within 25 ms.
Its capacity is that of one thread, which decides every record. On separate Zen 3 machines that share their hosts, it executed 355,000 to 404,000 a second of that crash and shed the rest. Quicker machines have carried more.
One machine that also makes the load carries 300,000 calm requests a second with a p99 of 20 ms, but not the whole of `crash.toml`. No checked run of this release had a wrong, lost or repeated answer.

| Goal | Result | Cause of the miss |
|---|---|---|
| `target.toml` sheds nothing on at most 165 processors, also without the leader's zone | **Missed.** It sheds about a third | A record takes the deciding thread about 2 µs, and 1.4 would be needed |
| Its p99 is within 25 ms, or within that and three times a bare echo's p99, which made 350 ms | **Missed** both ways, with about 1 s | Orders queue at the desks, for the same reason |
| No order of it waits 2 s | **Missed** in every run | The first seconds of the fall, and the sessions of the lost zone |
| Its liquidations come within 1 s at p99 | **Missed,** with 1.1 to 4.8 s | They wait behind the same queue, and for risk replicas that are behind |
| The same with TLS and the history | **Missed** with TLS. It has not been run with the history | As above |
| The ramp saturates above 1.5 million a second | **Missed,** with 600,000 | The deciding thread |
| On one machine, `crash.toml` sheds nothing, with a p99 under 100 ms and 45 µs a request | **Missed** when [last run whole](#the-crash-beside-050), and in later runs of [its first 14 s](1261-a-window-from-measured-queues.md#at-full-load) | The machine is full. Sockets and five bare cores alone take 27 µs |
| The same for `cascade.toml`, and nothing shed in `twice-the-peak.toml` | **Missed** [when last run](#the-whole-venue), which was before this release | The deciding thread |
| A replica that is 150 million records behind is live within 30 s at peak | Not run on this release | |

[The standby site](../docs/standby.md#measured) and [the SQL history](../docs/history.md#figures) have their figures on their own pages.

## On separate machines

These runs were made [on a list of machines](../docs/bench.md#on-several-machines), with fsync and certification, without the history, and with every answer checked. [Marks on the order path](../experiments/machines/README.md#where-the-time-goes) followed one order in 256. Times are in ms.
The venue had 35 virtual Zen 3 machines with 163 processors in three zones, and 41 more made the load. The witnesses also served market data and drop copy. We timed the machines first, and gave the fastest to the witnesses.
Their hosts still withheld 17 of the venue's processors in the first run. A bare echo from the load's machines then took 6 ms at p50 and 109 at p99.

### The target

Every run of `target.toml` **failed.** They were made in this order on the same machines, and the leader's zone was cut off from outside. The percentiles are those of the 30 s of the fall.

| Code | Executed in the fall | Without the zone | Shed | p50 | p99 | Worst wait | Late outcomes | p99 of liquidation | p99 of market data |
|---|---|---|---|---|---|---|---|---|---|
| 20890e254 | 355,000 | 468,000 | 28% | 147 | 1,044 | 3,326 | 26,982 | 1,108 | 713 |
| 0.5.0 | 448,000 | 538,000 | 16% | 173 | 1,122 | 4,456 | 19,129 | 8,369 | 1,253 |
| 20890e254 | 394,000 | 403,000 | 29% | 163 | 1,122 | 6,652 | 495,438 | 1,324 | 4,260 |
| 0.5.0, with its cut 15 s late | 374,000 | | 36% | 151 | 2,007 | 17,957 | 899,529 | 9,257 | 1,196 |
| 20890e254 with TLS | 383,000 | 354,000 | 33% | 168 | 1,204 | 4,178 | 11,420 | 3,165 | 27,394 |
| 2499ed7a4 | 404,000 | 287,000 | 36% | 164 | 950 | 4,882 | 44,405 | 4,756 | 485 |

**These runs show no gain in the rate over 0.5.0, and leave room for a loss.** The hosts made more difference than the builds did. The two new builds also enrolled 16 makers as backstop firms, which `target.toml` itself does not, so their figures for liquidation do not compare with those of 0.5.0. Liquidation is quicker with [the backstop](1240-a-backstop.md), for which the risk replicas make about twice as many proposals.
In the second run of 0.5.0, its checker called millions of answers wrong from the time of the first deleveraging on. That looks like [a known mistake of its model](bugs/RU1-the-model-forgot-the-wrong-name.md), but the sequence was not kept.

On Zen 5 machines, a build between the two executed 496,000 a second in the fall, and about all of its last ten seconds. [Release 0.4.0](680-the-target-on-the-release.md) executed 589,000 to 600,000 on 220 such processors, with a p99 of 51 to 520.
[Journal 1280](1280-where-the-targets-time-goes.md) says where an order's time goes, and how full each thread is.

### Latency against load

This is one run of [a ramp](../experiments/machines/ramp.toml) at 20890e254, in steps of 7 s, with 200,000 accounts and 20,000 sessions. It **failed,** since drop copy and a risk replica fell over 2 s behind.

| Offered | 200,000 | 300,000 | 400,000 | 500,000 | 600,000 | 800,000 | 1,000,000 | 1,300,000 |
|---|---|---|---|---|---|---|---|---|
| Shed | 0 | 0 | 1,344 | 2,575 | 1,113 | 46% | 54% | 59% |
| p50 | 23 | 30 | 34 | 62 | 85 | | | |
| p99 | 94 | 214 | 397 | 332 | 401 | 758 | 848 | 991 |

Beyond saturation it executed only 430,000 to 530,000 a second, where the older rule of admission kept 574,000 to 600,000 on other such machines.
Below that limit, over half of an order's time is its six crossings of the network. The plot is of the same ramp on Zen 5 machines and release 0.4.0, which saturated at about 890,000.

![Latency against load](../docs/performance/crash.svg)

### Other runs

These were made on earlier code and similar machines, once each.

- `crash.toml` passed at dd5c5995 with nothing shed and a p99 of 118 ms. `twice-the-peak.toml` shed nothing either, but missed its other marks, with a p99 of 179 ms. The leader was killed in both.
- `upgrade.toml` passed at 5eb978f9 with its 36 replicas, with nothing shed and a worst wait of 228 ms.
- At 7ffe3de7, a power cut of all sequencers at peak lost nothing, and they were ready 2.9 s after their start.
- Release 0.2.0 took four and a half minutes at peak to replay 150 million records with no snapshot.

## The method on one machine

Each row is one run of `./meridian bench workloads/NAME.toml`, with fsync, certification, every role and the compact layout, on Java 25. Every answer was checked, except where the row says otherwise.
[venue-profile](../experiments/venue-profile) ran it, and read each thread's processor time from `/proc`.
The machines were virtual, with 32 processors of an AMD EPYC of the Zen 3 generation, on shared hosts. The processor time that the host withholds decides much, so each row gives it.

## The whole venue

The rates are those of the phase with the highest rate, and the times are in ms.

| Workload | Code | Result | Offered | Executed | p50 | p99 | Worst wait | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| `cascade` | dd5c5995 | Passed, but shed 2% | 320,000 | 294,000 | 45 | 659 | 1,327 | 1 |
| `catchup` | c8106f98 | Passed | 300,000 | 300,000 | | 268 | 606 | 401 |
| `flood` | 0e6e243c | Passed | 600,000 | 459,000 | | | 1,466 | |
| `peak` | 8ed5048b | Passed | 300,000 | 300,000 | 8 | 20 | 279 | 1 |
| `peak` with `--tls` | 8ed5048b | Passed | 300,000 | 300,000 | 21 | 95 | 274 | 1 |
| `failover` | 8ed5048b | Passed | 300,000 | 300,000 | 8 | 80 | 717 | 3 |
| `failover` with `--tls` | 0c170b44 | Passed once, with 9 orders shed. It [has also failed](622-a-failover-under-tls.md), for a reason that is not known | 300,000 | 300,000 | 22 | 197 | 1,311 | 54 |
| `storm` | 836bb3c0 | Passed | 200,000 | 200,000 | 6 | 66 | 933 | 1 |
| `liquidations` | 836bb3c0 | **Missed** one mark: liquidation's p99 was 5.0 s | 100,000 | 100,000 | 7 | 24 | 84 | 0 |
| `twice-the-peak` | 836bb3c0 | **Missed** every mark, and kept the promises | 600,000 | 496,000 | 54 | 717 | 1,188 | 1 |
| `makers` | 836bb3c0 | The same | 1,500,000 | 934,000 | 141 | 737 | 987 | 3 |

An order that the client library refuses counts as shed and answered at once, so a low p50 means little where much is shed. The load's own lateness is part of every wait.

In that run of `failover` and [a shorter one](611-what-is-left-of-the-short-waits.md), these were the worst waits.

| The leader | Wait | Goal |
|---|---|---|
| Is killed | 60 and 91 | 100 |
| Is paused | 428 and 480 | 300 |
| Is cut off | 292 and 313 | 300 |
| Hands over | 45 and 51 | 30 |

A killed front end with 12,120 sessions, each on a connection of its own, cost 653 to 747 ms in [three runs](1073-where-a-failover-waits.md) at 306c3aaec. The goal is 300.

With TLS a request at peak took 1.23 times the processor time, and the goal is 1.15.

`divergence` and `outage` passed at 0e6e243c. `million` does not fit on one machine. Commit 836bb3c0 had [an experiment](631-the-prefetch-instruction.md) that gained nothing on these processors.
Journals [514](514-the-crash-on-one-machine.md) and [653](653-five-more-workloads-on-one-machine.md) have more.

A continuous backup on the nodes' own machine and disk can raise p99 at peak by a quarter, where the goal is a tenth, so run it elsewhere. A replica stops for about a tenth of a second when it has gathered 0.2 GB of garbage, and for longer after a fence.

### The crash, beside 0.5.0

These runs of `crash.toml` took turns on one machine, whose memory had been touched beforehand. **None met the goals, and this release shows no gain.** The goals are nothing shed, a p99 under 100 ms and 45 µs a request.
No answer was wrong, lost or repeated. The executed rate and the percentiles are those of the fall.

| Code | Late outcomes | Shed | Executed | p50 | p99 | Worst wait | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 (908eb3d2) | None | 6.6% | 278,000 | 100 | 897 | 1,819 | 77 | 18 |
| 3ae12c2a9 | None | 7.4% | 275,000 | 102 | 938 | 1,974 | 78 | 17 |
| 0.5.0 | None | 1.7% | 294,000 | 77 | 651 | 1,475 | 73 | 3 |
| 3ae12c2a9 | None | 0.6% | 298,000 | 60 | 487 | 1,614 | 73 | 1 |
| 0.5.0 | 1 | 2.3% | 292,000 | 80 | 819 | 2,023 | 74 | 2 |
| 3ae12c2a9 | 9, and a risk replica was over 3 s behind | 15% | 249,000 | 266 | 1,122 | 2,327 | 83 | 155 |

The last two runs failed their checks, and do not compare, since the host withheld far more from one. In the first five, the worst wait came in the first second of the fall, and not when the leader was killed.

## What the mends of 0.5.0 cost

Release 0.4.0 (24bad843) and the mended code ran in turns, three times each, on one virtual AMD EPYC machine of 32 processors. Every run of this first table passed its checks, and nothing was shed. The second fsync before each acknowledgement probably explains the 0.2 to 0.5 ms that a quiet venue has lost. At peak the ranges overlap, but in `failover.toml` the mended p50 was 1.3 to 2.3 ms higher in each pair. Times are in ms.

| Command | Figure | 0.4.0 | Mended |
|---|---|---|---|
| `./meridian bench workloads/peak.toml`, at 75c1040e | p50 | 8.6, 8.9, 26.6 | 8.2, 8.1, 9.1 |
| | p99 | 23, 18, 181 | 16, 16, 20 |
| `./meridian bench workloads/failover.toml`, at 6c33190f | p50 | 10.6, 11.1, 8.8 | 12.9, 12.5, 10.1 |
| | p99 | 136, 125, 102 | 140, 117, 105 |
| | p99 between faults | 31, 44, 25 | 87, 42, 36 |
| | Longest wait | 877, 733, 905 | 639, 725, 811 |
| | p50 of market data | 5.6, 6.0, 4.5 | 6.9, 6.9, 5.5 |
| | p50 of drop copy | 5.3, 5.5, 4.5 | 6.6, 6.5, 5.3 |
| | Seconds that the host withheld | 62, 114, 7 | 193, 99, 27 |
| `peak.toml` cut to 100 sessions, 4 books and 1,000 requests a second for 8 s, at a128d691 | p50 | 2.35, 2.35, 2.22 | 2.85, 2.72, 2.43 |
| | p99 | 7.6, 6.8, 6.8 | 7.2, 7.4, 7.2 |
| `frontend/web/measure 10000 10000 15`, at 53fdf29b | p50 of signed orders | 2.4, 2.4, 3.6 | 2.6, 2.2, 2.3 |
| | p99 | 8, 8, 34 | 13, 7, 7 |

The commits 75c1040e and 53fdf29b lack that fsync. Orders by FIX, the history's writes, liquidation and logins have not been timed.

`./meridian bench workloads/crash.toml` ran in turns too, at dfb06f35. The host withheld so much from five of the six runs that they compare nothing. Those that finished gave no wrong answer.

| Build | Seconds that the host withheld | Shed | p99, ms | Late outcomes |
|---|---|---|---|---|
| 0.4.0 | 680, 5, 683 | 60%, 2.7%, 39% | 8,782, 672, 2,163 | 1,076,042, none, 11,117 |
| Mended | 359, 452 | 22%, 29% | 1,581, 1,720 | 944, 1,276 |

The third run of the mended code was stopped by a limit of 215 s before it had reported.

## An upgrade at peak

`testing/upgrade/run 0.3.0 workloads/release-at-peak.toml` passed at 6567adbf, on one such machine, with [its check in a command of its own](../experiments/check-apart/README.md). It rolls from 0.3.0, back, and forward for good, at 300,000 requests a second and without TLS.
Nothing was shed, p99 was 75 ms, and the worst wait was 506 ms. Each roll took about two minutes.

The longest wait in a tenth of a second was usually 13 ms. Activating version 4 raised it by 41 ms, rolling that back by 16, and finalising by 22, where the goal is under 50. With the leader killed at the activation, it was 95 ms.
[An earlier run](641-the-full-upgrade-at-peak.md), whose answers were not checked, had a worst wait of 582 ms, and its rollback added 51. A roll needs processor time to spare: on a starved host, [orders once waited 40 s](550-what-a-planned-restart-costs.md).

## At a moderate load

At 40,000 requests a second from 2,000 sessions, p50 was 2.5 to 2.9 ms, in [three runs](611-what-is-left-of-the-short-waits.md) of `spot.toml` at 184e8706. That is 4 to 5 times what a write to two disks of three and five hops took there, and the goal is 2.5 times.
Aeron Cluster's bare echo with fsync, which the venue was meant to beat, took 1.3 to 1.4 ms in turns with it.
Since then, front ends compare the witnesses' hashes and an idle core publishes its own output. In [turns within three runs](1070-front-ends-compare-chain-values.md#what-it-gains) on one machine, those took 0 to 7% off p50 at 40,000 a second, for 6 to 9% more processor time, and 2 to 6% at 1,000. The goal of 40% is missed.
[Journal 247](247-no-timers-on-the-order-path.md) has the method, the stages, and what [`spin_us`](../docs/sizing.md#processors) gains. An idle `./meridian up` takes 1.2 processors at first and [0.74 to 1.04 after five minutes](1502-what-an-idle-venue-does.md), and the goal is a quarter.

## The core alone

The goal was 2.2 times the speed of 0.5.0 (908eb3d2) on plain binary orders. It is missed, and they are no faster than in that release. An order by the web or by FIX has a tag, and costs the core two and a half to three times as much as a plain one.

These are three runs each of the timed process of `bench --core-only`, in turns, on a quiet virtual AMD machine on which they ran side by side. The tapes have the first 8 to 20 s of each fall. Times are in nanoseconds for a request.

| Traffic | 0.5.0 | 850f53959 |
|---|---|---|
| `crash` | 1,494 to 1,789 | 1,610 to 1,722 |
| `target` | 1,490 to 1,601 | 1,483 to 1,726 |
| 90% on one book | 1,447 to 1,602 | 1,547 to 1,819 |
| `crash`, [as if by the web](../experiments/one-thread) | Not timed | 4,069 to 4,363 |
| `crash`, as if by FIX | Not timed | 4,622 to 4,902 |

At 0fd7971a0, nine runs side by side took 1,544 to 1,833 on `crash`, where 0.5.0 took 1,558 to 1,896. On `target` they took 1,400 to 1,650, where 0.5.0 took 1,335 to 1,570, so by the medians that release is 8% quicker there. An order by the web costs the deciding thread about 7% less than the table says. [Journal 1400](1400-small-steps-on-the-deciding-thread.md) has those runs, and two sittings that looked worse.

Memory and instructions together allow about 700 ns for a plain request, as [journal 1220](1220-one-thread-and-lanes-again.md) counts. [Journal 1221](1221-reading-ahead-for-every-interface.md) says where a tagged one's time goes.

exchange-core 0.5.3 was run beside 95569b54 on [the order types that both have](../docs/core.md#the-benchmark), with 400 books and a million resting orders. Each did all its work on one thread, with Java 25, on a busy Zen 5 machine, and both made the same number of trades.
The figures are millions of messages a second, as the median and the range of five rounds. Its own pipeline of several threads does not run on that JDK, and was not timed.

| JVM options | Meridian | exchange-core |
|---|---|---|
| A replica's | 1.05 (0.95 to 1.30) | 0.22 (0.21 to 0.24) |
| G1 | 0.75 (0.70 to 0.81) | 0.28 (0.22 to 0.30) |

## Where the time goes

At peak the venue takes about 48 µs of processor time for a request, against a goal of 2.5 times bare sockets, which is about 35.

In the fall of `crash.toml` the machine is full. The venue takes 19.5 processors, and the load 7.6. This account is of one run at 61da1fc0, which executed 296,000 a second and was stopped before the check. The benchmark's own figure is higher, because it includes the calm afterwards.

| Part | µs for a request |
|---|---|
| The desks' sockets, in the kernel | 19.6 |
| The rest of the desks | 7.4 |
| The deciding threads of five replicas | 11.4 |
| Publishing their output, and the roles that send it to front ends | 8.7 |
| Front ends for feeds and clearing | 4.8 |
| Two archives and two risk roles | 4.8 |
| Sequencers, relays and background work | 5.6 |
| Compilers | 3.1 |
| **All** | **65**, where the goal is 45 |

Orders are shed when a deciding thread has no room, counting the quarter of its time in which it waits for a processor. That is the witnesses' in the first three seconds of the fall, and later a risk replica's if the host is busy.
In `twice-the-peak` and `makers` the limit is the deciding thread too. Journals [1110](1110-what-limits-a-crash-on-one-machine.md), [532](532-the-floor-of-a-request.md) and [360](360-the-whole-venue.md) have the profiles and the roofline.
