# 581: The figures of 0.3.0 on one machine

These were the published figures before the work of entries 500 to 580. They were taken by [the same method](1423-earlier-figures.md#the-method-on-one-machine).

## The whole venue

The rates are those of the phase with the highest rate. The share shed is of the whole run, and the times are of the measured phases, in ms.

| Workload | Code | Result | Offered | Executed | Shed | p50 | p99 | Worst wait | Liquidation's p99 | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `crash` | 718dc2c5 | **Failed**: 2 late outcomes, and risk 2.6 s behind | 300,000 | 198,000 | | | | | | 99 |
| `crash` | 718dc2c5 | **Failed**: 2,577 late outcomes, and risk 2.2 s behind | 300,000 | 198,000 | | | | | | 124 |
| `crash` | ec0d63de | **Not a pass**: the load sent 5 requests too late | 300,000 | 230,000 | 21% | | 1,286 | 2,113 | | 62 |
| `crash` | c4adddd1 | **Failed**: 4 late outcomes, and risk behind | 300,000 | 200,000 | 31% | 494 | 2,916 | 4,014 | 1,188 | 197 |
| `crash` | c4adddd1 | **Failed**: 3 late outcomes, and risk behind | 300,000 | 213,000 | 26% | 245 | 1,327 | 2,277 | 1,262 | 74 |
| `crash` | c4adddd1 | **Failed**: risk behind, and the load was late | 300,000 | 224,000 | 23% | 277 | 1,499 | 2,326 | 1,221 | 25 |
| `crash` | a8213a42 | **Failed**: 25 late outcomes, and risk behind once | 300,000 | 100,000 | 60% | 309 | 1,352 | 3,211 | | 195 |
| `crash` | a8213a42 | **Failed**: 15 late outcomes | 300,000 | 106,000 | 58% | 305 | 1,171 | 2,637 | | 111 |
| `crash` | a8213a42 | **Failed**: 7 late outcomes | 300,000 | 123,000 | 53% | 281 | 1,196 | 2,310 | | 68 |
| `twice-the-peak` | af4137fd | **Missed** every mark, and kept the promises | 600,000 | 264,000 | 48% | 6 | 827 | 1,474 | 1,412 | 39 |
| `twice-the-peak` | About 2a908960 | The same | 600,000 | 282,000 | 45% | 4 | 741 | 1,036 | 2,542 | 2 |
| `makers` | About 2a908960 | The same | 1,500,000 | 677,000 | 43% | 2 | 754 | 1,003 | | 11 |
| `peak` | e6f8b9ce | Passed | 300,000 | 300,000 | 0 | 7 | 55 | 122 | | 1 |
| `peak` | af4137fd | Its check was cut short | 300,000 | 300,000 | 0 | 11 | 80 | 204 | | About 15 |
| `peak`, with a backup running | af4137fd | Passed | 300,000 | 300,000 | 0 | 10 | 99 | 243 | | Not recorded |
| `failover` | 7966e9ff | Passed | 300,000 | 300,000 | 0 | | 147 | 1,048 | | 11 |
| `failover` with `--tls`, at 35% of its length and profiled | d6046fef | **Failed**: 13,495 late outcomes; the load was seconds late | 300,000 | 283,000 | 5% | 4,915 | 11,796 | 12,255 | | 3 |
| `cascade`, at half its length | d6046fef | Passed | 320,000 | 110,000 | 32% | 114 | 983 | 1,507 | 1,099 | 15 |

An order that the client library refuses counts as shed and answered at once, so a low p50 means little where much is shed. The p50 of a run with faults is that between them, and for a8213a42 that of the fall.

The code of c4adddd1 is that of release 0.3.0. Its three runs of `crash` took turns with those of a8213a42 on one machine. Release 0.2.0 reports no executed rate, so its rates are the offered rate less what was shed. The machine was full, and the load's own lateness, which is part of the latency,
was 0.9 to 2.5 s at p99 for c4adddd1, and 0.7 to 1.0 s for a8213a42. Two runs of `crash` shortly before c4adddd1 failed too ([journal 360](360-the-whole-venue.md#the-crash-at-the-end)).

In that run of `failover`, the worst wait was 226 ms when the leader was killed, 422 ms when it was paused, 334 ms when it was cut off, 61 ms when it handed over, and 1,046 ms when a front end was killed.
The targets for the leader are 100, 300, 300 and 30 ms. The load's own lateness is part of these figures. With TLS a request took 1.39 times the processor time, and the goal is 1.15.

[The mix of `twice-the-peak` without its fall](../experiments/venue-profile/steady.toml) ran at 400,000 a second with nothing shed, a p50 of 9 ms and a p99 of 21 ms. That was one run of 15 s, and its answers were not checked.

`flood.toml` offers 600,000 calm requests a second from 60,000 sessions. In one run on a Zen 5 machine it passed, and the venue executed 577,000 ([journal 344](344-twice-the-capacity-on-real-processes.md)).

`liquidations`, `storm`, `outage`, `divergence`, `catchup` and `million` have no figures for this code. [Journal 482](482-figures-of-0-4-0-on-one-machine.md) has every run since 0.3.0. [Journal 362](362-the-figures-before-the-second-round-of-speed.md) has earlier runs.

## At a moderate load

At 40,000 requests a second from 2,000 sessions, p50 was 2.3 ms and p99 4.6 ms, in one run of `spot.toml` without its faults at af4137fd. That is 3.5 times what a write to two disks of three and five hops took there, and the goal is 2.5 times.
[Journal 247](247-no-timers-on-the-order-path.md) has the method, the stages, and what [`spin_us`](../docs/sizing.md#processors) gains.

## The core alone

The goals were 3.5 times the speed of a8213a42 on `crash.toml`, and 2.5 times on `peak.toml` and on one book. All three are missed. These are three rounds of `bench --core-only` on a Zen 3 machine, with all six commands running side by side. Times are in nanoseconds for a request.

| Workload | a8213a42, one thread | 2a908960, two threads | Speed, by the medians | Processor time, before and after |
|---|---|---|---|---|
| `crash` | 2,088 to 2,487 | 1,432 to 1,660 | 1.53 times | 2,653; 2,128 |
| `peak` | 1,069 to 1,414 | 878 to 887 | 1.36 times | 1,278; 1,114 |
| 90% on one book | 1,022 to 1,085 | 784 to 798 | 1.34 times | 1,141; 1,041 |

[Journal 310](310-where-the-gap-to-the-prototype-lies.md) has what each step gained, the profile and the roofline.

## Where the time goes

At peak the venue takes about 60 µs of processor time for a request, against a goal of 2.5 times bare sockets, which is about 35. These are the runs at af4137fd above, and the third of `crash`, in processors.

| | `peak`, at 300,000 | `twice-the-peak`, at 264,000 | `crash`, at 224,000 |
|---|---|---|---|
| Desks in the front ends for orders, mostly in the kernel | 7.3 | 3.7 | 8.1 |
| Three witnesses' deciding threads | 1.7 | 2.4 | 1.9 |
| Two risk replicas' deciding threads | 1.3 | 1.7 | 1.4 |
| The two risk roles | 0.5 | 1.0 | 1.3 |
| Compilers | 0.4 | 1.5 | 1.3 |
| The load, which is not counted | 6.5 | 5.1 | 7.3 |
| Everything else | 6.5 | 7.3 | 6.5 |
| Idle | 6.7 | 7.5 | 3.4 |

In `twice-the-peak` and `makers` the limit is the core's deciding thread. In `crash`, sockets fill the machine, so the deciding threads wait for processors, and the risk replicas' are the first to fall behind.
[Journal 360](360-the-whole-venue.md) has the profiles and the roofline.
