# 275: The figures of release 0.2.0

This is how the page on performance stood at a8213a42. [The page itself](../docs/performance.md) has the present figures.

At peak, on one machine that also makes the load, **p50 is 6 ms and p99 is 24 to 26 ms** when the host is calm. That is half the first design's p99, and still several times the goal of 1.5 times bare
consensus, whose p99 has been about 4 ms. `crash.toml` and `flood.toml` used to fail on late outcomes, and still can on a slow machine. No run on this page had a wrong, lost or repeated answer.

**The fixes for correctness have cost orders under overload.** Against c2afe8e, [on a calm host](#on-a-calm-host), the venue executed 18% fewer requests in `crash.toml` and 8% fewer in `flood.toml`, and shed nothing at peak, as before.
Since admission has counted the risk replicas, the loss in `crash.toml` is [about a third](#with-the-present-admission), and peak has not been run again.

All figures are from `./meridian bench workloads/NAME.toml` with a user's default settings, which include fsync, certification, every role and the compact layout, on Java 25. The machines are virtual, with 32 processors
of an AMD EPYC, on shared hosts. They are of the Zen 3 generation unless a row says otherwise. The processor time that the host withholds decides much, so each row gives it. Times are in ms, over the measured phases.

| Workload | Result | p50 | p99 | Shed | Market data's p99 | Withheld, s |
|---|---|---|---|---|---|---|
| `peak`, cut to 45 s, three runs | Passed | 5.9 to 6.0 | 24 to 26 | 0 | 10 to 15 | 1 to 2 |
| `peak`, Zen 5 | Passed | 14 | 161 | 0 | 17 | 83 |
| `crash`, in its fall | **Failed**: 11,845 late outcomes, and risk replicas behind | 208 | 1,278 | 4.6 million of 15 | 247 | 18 |
| `crash`, Zen 5 | **No result**: it was stopped after 240 s | | | | | |
| `flood`, in its flood, with shorter calm phases, two runs | **Failed**: 2 late outcomes in one, and a false alarm of the checker in the other | 293, 270 | 1,270, 1,229 | 2.4 and 2.2 million | 270, 283 | 20, 14 |
| `flood`, in its flood, Zen 5 | **Failed**: 66,319 late outcomes, and risk replicas behind. The quiet half's p99 was 1,556 | 365 | 2,007 | 2.4 million | 240 | 107 |
| `storm`, two runs | Passed | | 54, 508 | 0, 10,047 | 10, 63 | 17, 112 |
| `audience` | Passed | 65 | 444 | 60,047 in the warm-up | 96 | 2 |
| `audience`, Zen 5 | Passed | 29 | 246 | 0 | 38 | 47 |
| `outage` | Passed. Each backlog was answered 1.55 s after the quorum's return | 6.0 | 4,325 | 1.8 million | 79 | 1 |

The runs of `flood` and those on Zen 5 are of the present overload rules. The others were taken while those were still changing, and have not been repeated. `failover.toml` has not been run on this design.

## What the fixes cost

The table above is of c2afe8e, before [these bugs](README.md#bugs) were fixed. Below, that commit and a later one take turns on one such machine, three runs each, in this order. The host was busy, and
withheld very different amounts, so only runs with like amounts can be compared. No run had a wrong, lost or repeated answer. Shed includes what the client library refused.

| `peak` | Result | p50 | p99 | Shed | Fills | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|
| c2afe8e | **Failed**: 20 late outcomes | 52 | 578 | 184,000 | 2.00 million | 54 | 156 |
| 765e16df | **Failed**: 3 late, with the load itself late | 95 | 958 | 847,000 | 1.92 million | 57 | 167 |
| c2afe8e | Passed | 14 | 143 | 60,000 | 2.02 million | 56 | 58 |
| 765e16df | Passed | 124 | 852 | 456,000 | 1.97 million | 54 | 240 |
| c2afe8e | Passed | 33 | 340 | 74,000 | 2.02 million | 54 | 182 |
| 765e16df | **Failed**: 178 late, with the load itself late | 305 | 2,146 | 2,177,000 | 1.77 million | 52 | 444 |

On a calm host neither sheds anything at peak. The later code has less to spare, as [the pairs below](#on-a-calm-host) show, so a busy host overloads it sooner.

| `crash` | Result | p50 | p99 | Shed, of 15 million | Fills | Liquidations | Withheld, s |
|---|---|---|---|---|---|---|---|
| c2afe8e | **Failed**: 106,599 late outcomes, and risk replicas behind | 516 | 2,163 | 8.2 million | 4.1 million | 19,744 | 223 |
| 41f549e2 | **Failed**: 70 late, with the load itself late, and a risk replica behind at the end | 253 | 2,621 | 7.4 million | 4.5 million | 40,610 | 24 |
| c2afe8e | **Failed**: 122,132 late outcomes | 930 | 4,178 | 8.8 million | 3.8 million | 19,647 | 342 |
| 41f549e2 | **Failed**: 1 late outcome | 251 | 2,884 | 7.4 million | 4.5 million | 36,569 | 97 |
| c2afe8e | **Failed**: a risk replica behind | 174 | 791 | 3.8 million | 6.2 million | 20,737 | 2 |
| 41f549e2 | Passed | 190 | 631 | 6.5 million | 4.9 million | 41,801 | 4 |

In the one calm pair, the later code passes, but sheds 2.7 million more and makes a fifth fewer fills. It also makes twice as many liquidations, on the same thread. In its other two runs p99 is over 2 s
although hardly any outcome was counted as late. The percentiles count from when a request was due, refusals included, and late outcomes from when it was sent. So the difference is the load's own lateness,
which is [no pass](../docs/harness.md) either. Each bug's page in the journal has its cost in availability, formats and protocol.

### On a calm host

One run each, in turns, on a faster machine whose host withheld under a second. Executed is what was sent, less what was shed, refused or rejected.

| Workload | Code | Result | p99 | Shed | Of that, refused | Executed | Fills | The busiest core's thread |
|---|---|---|---|---|---|---|---|---|
| `peak` | c2afe8e | Passed | 6.0 | 0 | | 23.8 million | 2.02 million | 67% |
| | b9f29601 | Passed | 8.0 | 0 | 0 | 23.8 million | 2.03 million | 72% |
| `crash` | c2afe8e | **Failed**: risk replicas behind | 549 | 2.1 million | | 11.9 million | 7.1 million | 76% |
| | b9f29601 | Passed | 561 | 4.4 million | 0.43 million | 9.8 million | 5.9 million | 76% |
| `flood` | c2afe8e | Passed | 573 | 1.1 million | | 10.5 million | 0.90 million | 63% |
| | b9f29601 | Passed | 500 | 1.9 million | 0.33 million | 9.6 million | 0.82 million | 66% |

**Under overload that code executed 8 to 18% fewer requests than c2afe8e,** and [the present code](#with-the-present-admission) loses more. Refusals are not the reason, since the core's thread is as busy as before. Each request costs that thread more: 8% at peak, and 10% in a
profile of a slower fall. There the growth is spread over the reckoning of memory, the sums and scrubbing of indexes, and the deeper look for a funding price. In the full fall it is about a fifth, and we have not
accounted for the difference. The front end for feeds grew from 460 to 740 MB, probably because each of its threads now keeps the newest messages of every book, for subscribers who move to it.

Windows have since been made to follow the venue's capacity. These runs are of that code, on the slower machine.

| Workload | Result | Worst wait | Shed | Of that, refused | Executed | Withheld, s |
|---|---|---|---|---|---|---|
| `crash`, at c2afe8e | **Failed**: 9 late outcomes, and risk replicas behind | 2,670 | 3.7 million | | 10.4 million | 5 |
| `crash` | **Failed**: 5 late outcomes, with the load itself up to 1.1 s late | 2,359 | 6.7 million | 0.57 million | 7.6 million | 30 |
| `failover` | Passed | 929 | 64,000 | Under 1,000 | 35.4 million | 23 |
| `outage` | Passed. Each backlog was answered within 741 ms | 4,685 | 2.3 million | 1.8 million | 13.9 million | 1 |

On the calm host that code, 444d28d8, passed `failover` and shed nothing. But it **failed** `crash`, with risk replicas up to 4.7 s behind, and executed 7.9 million requests, a third fewer than c2afe8e. It refused fewer
than before, 0.18 million, and shed far more, 6.2 million. To find out why, we cut the fall to 22 s and 6.6 million requests, with no fault, and ran these once each, in this order, on the slower machine.

| `overloaded` comes | Admission counts risk | Shed | Of that, refused | Worst wait | Risk replicas behind | Withheld, s |
|---|---|---|---|---|---|---|
| By capacity | No | 3.84 million | 0.39 million | 2,412 | 2.5 s | 34 |
| Also while shedding, and no session counts as steady | No | 3.17 million | 0.61 million | 2,376 | 3.5 s | 3 |
| By capacity | Yes | 3.66 million | 0.18 million | 1,955 | Under 2 s | 6 |
| Also while shedding | No | 3.42 million | 0.70 million | 1,733 | 2.4 s | 4 |
| Also while shedding | Yes | 3.01 million | 0.66 million | 1,683 | Under 2 s | 0.4 |

The last row has the present rules of admission, but none has the later limit on a lagging risk replica's looks. Single runs with such different amounts withheld prove little.

### With the present admission

The whole of `crash.toml` on the slower machine, in this order. **All six runs failed.** None had a wrong, lost or repeated answer.

| Code | Late outcomes | Risk replicas behind | p99 | Shed | Of that, refused | Executed | Fills | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| c2afe8e | 115,089 | Yes | 4,129 | 8.2 million | | 6.1 million | 4.1 million | 171 |
| 20f50917 | 30 | No | 1,188 | 8.8 million | 2.8 million | 5.6 million | 3.8 million | 112 |
| c2afe8e | 199 | Yes | 999 | 4.2 million | | 9.9 million | 6.0 million | 16 |
| 20f50917 | 1 | No | 1,769 | 7.6 million | 2.4 million | 6.7 million | 4.4 million | 15 |
| c2afe8e | 0 | Yes | 848 | 4.4 million | | 9.7 million | 6.0 million | 6 |
| 20f50917 | 1 | No | 1,368 | 9.1 million | 3.0 million | 5.3 million | 3.6 million | 65 |

The risk replicas now keep up, and few outcomes are late. **The price, in the one pair with like amounts withheld, is a third fewer requests executed,** and the library refuses a third of what is shed.

### On the faster machine

One run each, in this order, with nothing else running. None had a wrong, lost or repeated answer. Executed is what was sent, less what was shed, refused or rejected.

| Workload | Code | Result | Worst wait | Shed | Of that, refused | Executed | Withheld, s |
|---|---|---|---|---|---|---|---|
| `crash` | 3a99bf5c | Passed | 1,040 | 0.63 million | 0.12 million | 13.5 million | 1 |
| `peak` | 3a99bf5c | Passed, with a p99 of 6.7 | 57 | 0 | 0 | 23.8 million | 2 |
| `flood` | 3a99bf5c | Passed | 724 | 31,000 | 9,000 | 12.1 million | 2 |
| `failover` | 3a99bf5c | Passed | 509 | 0 | 0 | 35.6 million | 6 |
| `failover`, with TLS | 3a99bf5c | **Failed**: 57,755 late outcomes, with the load itself 51 s late at the median | 75,497 | 142,000 | 130,000 | 35.3 million | 14 |
| `crash` | df4e8d2f | **Failed**: the load itself was late | 2,327 | 2.6 million | 0.55 million | 11.5 million | 100 |
| `crash` | c2afe8e | **Failed**: risk replicas behind | 1,531 | 0.91 million | | 13.2 million | 61 |
| `flood` | df4e8d2f | Passed | 1,245 | 0.97 million | 0.29 million | 10.8 million | 16 |

df4e8d2f has new rules for deleveraging and sweeps, and tells clients `overloaded` later. The host withheld far more from its runs, so they do not show how much of the difference is its own.

At e0f8ffac six other workloads ran there once each, unchanged, and **all passed**.

| Workload | Worst wait | Shed | Withheld, s | |
|---|---|---|---|---|
| `outage` | 4,489 | 2.3 million | 29 | Each backlog was answered within 558 ms of the quorum's return |
| `storm` | 1,179 | 0 | 33 | |
| `divergence` | 160 | 0 | 50 | |
| `catchup` | 160 | 117,000 | 192 | The spare caught up in 8.7 s |
| `upgrade-compact` | 311 | 0 | 185 | It rolls the binaries at 40,000 a second, and only switches the rules at peak |
| `audience-faults` | 20 | 0 | 143 | |

### In turns, at e0f8ffac

On a slower machine, in this order within each workload. No run left a request unanswered.

| Workload | Code | Result | Shed | Executed | Fills | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|
| `crash` | c2afe8e | **Failed**: 57,297 violations | 8.1 million | 6.2 million | 4.1 million | 63 | 337 |
| | e0f8ffac | **No pass** | 8.3 million | 6.1 million | 4.1 million | 81 | 35 |
| | c2afe8e | **Failed**: 60 | 4.6 million | 9.5 million | 5.8 million | 69 | 63 |
| | e0f8ffac | **Failed**: 893 | 9.6 million | 4.8 million | 3.3 million | 93 | 280 |
| | c2afe8e | **Failed**: 143,040 | 8.6 million | 5.8 million | 3.9 million | 64 | 294 |
| | e0f8ffac | **No pass** | 7.3 million | 6.9 million | 4.5 million | 78 | 23 |
| `flood` | c2afe8e | **Failed**: 69,698 | 2.8 million | 8.2 million | 0.70 million | 42 | 132 |
| | e0f8ffac | Passed | 3.6 million | 7.9 million | 0.66 million | 55 | 55 |
| | c2afe8e | Passed | 1.9 million | 9.3 million | 0.80 million | 45 | 5 |
| | e0f8ffac | Passed | 3.1 million | 8.5 million | 0.71 million | 52 | 36 |
| | c2afe8e | **Failed**: 70,793 | 3.2 million | 7.7 million | 0.66 million | 42 | 122 |
| | e0f8ffac | Passed | 3.8 million | 7.7 million | 0.65 million | 56 | 95 |

The kinds of the violations were not kept. "No pass" is a run that ended with neither `PASSED` nor `FAILED`; the only other verdict is `NOT SHOWN`, for a run in which nothing but the load itself was late.
**A request takes about a quarter more processor time than at c2afe8e,** and where like amounts were withheld, `crash` executes about 30% fewer.

`peak` then ran in the same way against acd3ce8c, whose library also sums its packets. At like amounts withheld a request takes about 5% more processor time, and little more is shed.

| Code | Result | p50 | p99 | Shed | Fills | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|
| c2afe8e | Passed | 15 | 238 | 9,000 | 2.03 million | 55 | 31 |
| acd3ce8c | **Not shown**: the load itself was late | 84 | 713 | 940,000 | 1.91 million | 57 | 173 |
| c2afe8e | Passed | 7 | 295 | 37,000 | 2.02 million | 56 | 37 |
| acd3ce8c | Passed | 22 | 232 | 49,000 | 2.02 million | 59 | 33 |
| c2afe8e | Passed | 5 | 31 | 0 | 2.03 million | 57 | 3 |
| acd3ce8c | Passed | 11 | 111 | 13,000 | 2.02 million | 60 | 28 |

### In turns, at cdc5d8a3

This is the latest comparison, on the slower machine and in this order. The last six runs of `crash` had a machine of their own, and 700d11f2, which adds the fix of D34. No run had a wrong, lost or repeated answer.

| `crash` | Result | p50 | p99 | Shed | Executed | Fills | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| c2afe8e | **Failed**: 8,363 late outcomes, and risk replicas behind | 242 | 1,589 | 4.9 million | 9.3 million | 5.7 million | 70 | 24 |
| cdc5d8a3 | **Failed**: the load itself was late, and a replica gave no final hash | 211 | 938 | 7.1 million | 7.2 million | 4.6 million | 79 | 5 |
| c2afe8e | **Failed**: 2,672 late outcomes, and risk replicas behind | 247 | 1,303 | 5.4 million | 8.7 million | 5.4 million | 69 | 76 |
| cdc5d8a3 | **Failed**: 3 late outcomes | 289 | 2,114 | 8.8 million | 5.6 million | 3.8 million | 84 | 141 |
| c2afe8e | **Failed**: 3,532 late outcomes, and risk replicas behind | 193 | 1,212 | 3.8 million | 10.3 million | 6.3 million | 70 | 9 |
| cdc5d8a3 | **Failed**: 1 late outcome | 242 | 762 | 7.9 million | 6.5 million | 4.3 million | 80 | 41 |
| c2afe8e | **Failed**: 22,957 late outcomes, and risk replicas behind | 221 | 1,384 | 4.6 million | 9.5 million | 5.8 million | 71 | 33 |
| 700d11f2 | **Failed**: 5 late outcomes, and a replica gave no final hash | 248 | 938 | 6.9 million | 7.4 million | 4.7 million | 79 | 12 |
| c2afe8e | **Failed**: 8,056 late outcomes, and risk replicas behind | 183 | 1,012 | 3.2 million | 10.9 million | 6.6 million | 71 | 5 |
| 700d11f2 | Passed | 264 | 836 | 8.2 million | 6.2 million | 4.2 million | 80 | 92 |
| c2afe8e | **Failed**: 70,349 late outcomes | 791 | 3,588 | 8.2 million | 6.2 million | 4.2 million | 62 | 323 |
| 700d11f2 | **Failed**: 22 late outcomes | 274 | 1,507 | 8.0 million | 6.3 million | 4.2 million | 78 | 192 |

**At the median the fixes execute 30% fewer requests in `crash`,** and take 11 to 14% more processor time for each. Late outcomes fell from thousands to 22 at most.
A replica gives no final hash if it is not ready at the end, or is still behind after 10 s. No replica was fenced, but which one it was, and why, was not kept. That happened in none of the six runs of c2afe8e.

| `peak` | Result | p50 | p99 | Shed | Executed | Fills | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| c2afe8e | **Failed**: 3,841 late outcomes | 183 | 1,671 | 497,000 | 22.9 million | 1.96 million | 50 | 420 |
| cdc5d8a3 | **Not shown**: the load itself was late | 29 | 373 | 516,000 | 23.0 million | 1.96 million | 59 | 74 |
| c2afe8e | Passed | 17 | 221 | 1,400 | 23.7 million | 2.03 million | 54 | 165 |
| cdc5d8a3 | Passed | 18 | 164 | 59,000 | 23.6 million | 2.02 million | 59 | 38 |
| c2afe8e | Passed | 7 | 59 | 31,000 | 23.7 million | 2.02 million | 55 | 28 |
| cdc5d8a3 | Passed | 80 | 557 | 443,000 | 23.0 million | 1.97 million | 56 | 135 |

At like amounts withheld, a request at peak takes 4 to 8% more processor time, and more are shed.

## Where the time goes

At peak the venue takes 58 µs of processor time for a request, against a goal of 2.5 times bare sockets, which is about 35.

| | Processors at peak |
|---|---|
| Front ends for orders, mostly in the kernel | 7.0 |
| Three witnesses' cores and agreement | 2.9 |
| Sequencers and relays | 3.0 |
| Two replicas for risk and snapshots | 2.2 |
| The witnesses' roles, and the other front ends | 2.2 |
| The load, which is not counted | 6.1 |

In a crash the limit is the core's one thread. It takes about 2.4 µs for a calm request on the crowded machine, against 1.0 to 1.1 alone, and [four threads gain too little](170-four-threads-gain-two-fifths.md).

Journal entries [160](160-where-sockets-roles-and-cores-belong.md) and [161](161-credits-turns-and-shedding.md) have the runs behind this design, and [163](163-the-first-designs-figures.md) the first design's.
