# 128: What the new rules cost

**Problem.** The [new rules](120-margin-from-invariants.md) check more for each order. We needed to know whether the sell-off still passes on traffic
that is no easier, and what the checks cost. We ran `57e8122`, which has the old rules, and a new build in turn, on otherwise idle virtual machines with
32 AMD EPYC processors. Each comparison had a machine of its own. "Steal" is the processor time that the host withheld during the whole command.

## The sell-off

`./meridian bench workloads/selloff.toml`. All six runs passed, with 4,503,222 requests sent, nothing shed and no election.

| Three runs each | `57e8122` | `8de72aa` |
|---|---|---|
| Fills | 1,016,932; 1,012,381; 1,012,244 | 1,003,759; 1,001,848; 1,002,361 |
| Rejections | 166,405; 162,626; 164,692 | 205,328; 204,462; 204,024 |
| Of those, for margin | 65,171; 64,538; 65,058 | 91,892; 93,272; 92,371 |
| Liquidations | 18,491; 18,493; 18,779 | 24,340; 23,154; 24,484, of 498 accounts |
| Orders lapsed | | 138; 151; 115 |
| p50, ms | 3.1; 2.8; 3.0 | 4.4; 4.4; 4.8 |
| p99, ms | 11.3; 7.3; 19.2 | 31.6; 33.0; 37.1 |
| p99.9, ms | 19; 13; 68 | 82; 49; 49 |
| Worst wait, ms | 36; 23; 78 | 142; 101; 153 |
| Market data's p99, ms | 7.8; 6.0; 6.4 | 12.0; 10.0; 11.7 |
| Drop copy's p99, ms | 9.4; 7.0; 7.9 | 14.9; 13.1; 13.5 |
| Busy processors | 13.6; 12.7; 13.4 | 12.5; 12.5; 12.7 |
| Steal, s | 37; 0; 2 | 1; 0; 2 |

The mix and the depth of sweeps are the same. There are 1% fewer fills, 24% more rejections and about 30% more liquidations, which are now partial.
**The latencies do not compare the rules alone**: the new build ran with a user's defaults, and the old one with what is now `--tuned`.

## The peak

`./meridian bench workloads/peak.toml`, with `--tuned` for the new build, so that both have the same settings. Our script cut off the new build's
summaries, so its verdicts, elections and overall percentiles are lost. The p99 of each second survived for both builds.

| Three runs each | `57e8122` | `f066145` |
|---|---|---|
| The median measured second's p99, ms | 180; 61; 11 | 444; 118; 20 |
| The worst second's p99, warm-up included, ms | 626; 573; 144 | 10,944; 704; 158 |
| p50, ms | 40; 6.3; 4.7 | Lost |
| p99, ms | 262; 86; 14.6 | Lost |
| Verdict | All passed, with nothing shed and no election | Lost. The first had waits of 11 s, so it cannot have passed |
| Processor seconds of the whole command, checking included | 3,025; 2,859; 2,840 | 3,250; 3,029; 2,978 |
| Steal, s | 215; 66; 4 | 723; 50; 8 |

The host moves these figures more than the build does, but **the new build's usual p99 was about twice the old one's in every pair**.
The comparison includes everything else that changed between the two commits.

To get a verdict we ran `be25e60` once with `--tuned`, on a third machine, with 43 s of steal. It had no election, but **it failed**: in the warm-up, which
starts cold at the full rate, 90,174 orders were shed and waits reached 4.3 s. It had 112,070 late outcomes and no other kind of violation. The benchmark
[now counts late rejections](150-the-benchmarks-new-contract.md), which it did not for `57e8122`, but that build shed nothing and its warm-up's p99 stayed under 0.6 s.
In the measured phase p50 was 16 ms, p99 124, p99.9 180 and the worst wait 277. The p99 of market data was 1.6 s, and that of drop copy 1.1 s.

One more run, of `0c60311` with `--tuned` on another EPYC whose host withheld 21 s, passed with nothing shed and no election. Its p50 was 3.6 ms, its p99 18.6 ms
and its worst wait 135 ms, at 51 µs of processor time a request. The drop copy clients left a replica as silent four times, with no fault, and lost nothing.

`failover.toml` passed its one run there too, with the same build and settings and nothing shed. The worst wait was 172 ms for a killed leader, 444 for a frozen one,
387 for one that was cut off, 59 for a handover and 444 for a killed gateway.

## The core alone

The core's own benchmark, case `peak`, in nanoseconds of processor time for a message:

| | `57e8122` | New rules |
|---|---|---|
| The first new core, on the same kind of machine, three runs each | 755; 657; 658 | 949; 1,044; 905 |
| After one change ([122](122-paying-for-requests.md)), side by side on a shared machine | 672 | 878 |
| The final rules, with salted hashes (`0c60311`), side by side on an otherwise idle EPYC, three times | 751; 540; 586 | 1,088; 823; 743 |

**Conclusion.** The checks cost the core 27% to 52% by the last comparison, and every replica pays it. This kind of machine had no slack at peak before, so that is our guess at why
p99 doubled and the cold start fails; we have not profiled it. We keep the rules, since the old ones could be robbed. The time has to come back from running fewer copies of the core.
