# 360: The whole venue, measured early

## The problem

Each part had gained by itself, and the whole was measured too late to act on ([253](253-following-the-bottleneck.md)). The load also shares the venue's processors, and its lateness is charged to the venue.
So we wrote [one command](../experiments/venue-profile) that gives each thread's time running and waiting for a processor, the JVMs' pauses, the traps of compiled code, each node's lag and the stacks. We ran it as the parts changed.

## What limited `twice-the-peak.toml`

One run each, on 32 processors. All but the last were shortened and profiled, and the machines differ, so read the limits rather than the rates.

| Code | Machine | Executed | The limit | What followed |
|---|---|---|---|---|
| Before this work | Zen 5, with other work on it | 208,000 | Roll calls took 38% of the deciding thread | The core walks its accounts only while no risk replica is alive |
| With that | Zen 3; the host withheld 7 processors | 84,000 | Listing the largest holders took 37% | The holders of each side are kept |
| With that | Zen 3, quiet | 231,000 | The risk replicas were 100,000 to 450,000 records behind, and the window follows them. Witnesses were 72% busy | Risk judges and ranks less often |
| With that | Zen 3, quiet | 282,000 | All five deciding threads, at 83% busy and 6 to 11% waiting for a processor | |

[performance.md](../docs/performance.md) has the current figures.

## The roofline

At 282,000 a second the deciding thread takes 2.9 µs for a request, and the target leaves it 1.67. The core alone takes 1.6 µs of `crash.toml` on such a machine, when nothing else uses the caches or the other half of its processor.

The machine is the second limit. At 400,000 a second of the same mix without the fall, the venue and the load used 23 processors. Half of that follows the number of requests: five cores, their publishers and roles, the archive and the feeds.
In the fall that part, with the subscribers, was 11.5 processors at 282,000, so 600,000 would need about 24, and 12 more for sockets, sequencers and compilers. **On 32 processors of Zen 3, with the load among them, the target does not fit even with a deciding thread twice as fast**, unless that work shrinks too.

`crash.toml` is limited by sockets as well. A bare echo over 24,000 connections cost 12 µs on each side, with epoll and with io_uring, and with Reno as with BBR. At 600,000 a second that is 14 processors before any fill has been reported.

## The load

Of the load's time on `crash.toml`, 59% was in the kernel, 10% made requests and 1.2% recorded responses. So recording was left alone, and only the number of system calls and the headroom were worth changing.

The runs below are of [steady traffic](../experiments/venue-profile/steady.toml), or of the mix of `peak.toml`, on a quiet Zen 3 machine. Each is one run, with a figure for each 5 s. They were stopped before the check.

| Change, by itself | Traffic | The load's processors | p99, ms | Kept |
|---|---|---|---|---|
| Six threads instead of three | Steady, 300,000 | 3.6 → 4.2 | 77 to 602 → 10 to 11 | Yes |
| Sixteen threads instead of eight | Peak | 6.4 → 7.4 | 38 to 89 → 46 to 54 | No |
| Only makers write once a millisecond | Steady, 300,000 | 4.4 → 4.2 | 15 and 38 → 10 to 11 | No: the next covers it, with less code |
| Each thread sends once a millisecond | Steady, 400,000 | 5.3 → 4.75 | 713 and 741, with a fifth shed → 21 and 20 | Yes. The host withheld 0.4 to 1.2 processors from the first run, and none from the second |
| The same | Peak, sixteen threads | 7.3 → 7.4 | 194 and 221 → 121 and 102 | |
| The load on processors of its own | Both | No change | No change | No |
| The same, one processor to a thread, while the host withheld three | Peak | 6.4 → 8.5 | It sent 294,000 a second instead of 217,000 | No: it helps only a run that is spoilt anyway |
| `SCHED_BATCH` for the load and the desks | Both, overloaded | No change | No gain | No |
| An idle spinner on each processor, so that none halts | Both, overloaded | | Steady traffic fell from about 350,000 to 197,000 | No |

The traffic depends on how many schedules it is drawn as, and that had been the number of threads. Two threads now draw the same schedule and each keeps half of its sessions, so the traffic is the same, seed for seed.

The load is no longer the limit with makers: its own lateness at p99 was 11 ms at 600,000 a second, and 3 ms at 1,500,000. It still is in `crash.toml`, where it was 0.9 to 2.5 s late at p99, under TLS at peak, where its eight threads were 91% busy and seconds late on a full machine, and for a moment when 12,000 sessions log in again.

## The checker

The model's one thread takes about 5 µs for a record. A fifth of that was a mass cancel looking through all of a maker's 9,000 orders, so a session with many now has them by instrument too. Another fifth was roll calls.
Checking `twice-the-peak.toml` still takes about 45 s. The index's gain was not timed by itself. The benchmark now prints each phase's figures before it starts to check.

## The crash at the end

`crash.toml` was run at full length only late, because the shortened runs and `twice-the-peak.toml` took the machine. That repeated the mistake of [253](253-following-the-bottleneck.md) for this workload: it fails, and there was no time to mend it.

| Code | Executed | Violations | Withheld, s |
|---|---|---|---|
| About 2a908960, with sixteen load threads | 120,000 | 9 late outcomes; risk 5.8 s behind | 9 |
| af4137fd | 173,000 | 2 late outcomes; risk 8.3 s behind | 41 |
| c4adddd1, three runs | 200,000 to 224,000 | [Risk behind in all](1423-earlier-figures.md#the-whole-venue) | 25 to 197 |

At 315578b7 it had passed twice, at 195,000 and 206,000, on another machine ([362](362-the-figures-before-the-second-round-of-speed.md)). So this work shows no gain on this workload beyond those runs, and those had no such lag of risk.
The desks and the load take 15 processors, nearly all for sockets, and the threads together wait for 16 more. A risk replica's deciding thread needs a tenth more than a witness's, and only the faster of the two sets the pace.

## Found on the way

- Twelve desks took 4.8 processors and waited for 1.6 more. Six took 3.5 and waited for 0.2, with the same p99. Six is now the default there.
- The first snapshot throws away all of a risk replica's compiled core, because each write has a branch for a frozen table that the warm-up never takes. **This is not mended.**
- Compilers take about one processor for the first minute, spread over 15 JVMs. In the fall of `twice-the-peak.toml` they took 1.5, of which the risk replicas' took 0.6. Nothing was changed.
- [Full collections](361-no-full-collection-in-a-rush.md) stopped replicas in mid-crash.

## Wrong guesses

- That threads wait while processors idle because halted virtual processors are passed over. Keeping them all awake made it worse. Fewer threads that wake less often is what helped.
- That what helps makers' traffic helps all traffic. We doubled the threads for every fast workload, against our own measurement at peak, for headroom in failovers. `crash.toml` then executed 120,000 a second and failed, and we took it back. With eight threads it executed 173,000, and failed too.
- That `liquidations.toml` took minutes to open its positions because only 128 holders logged in at once. With 2,048 it still took 148 s, and the cause was not found.
- That a machine with other work on it could compare layouts. Its call trees were good, and its latencies were useless.
- Our script first gave release 0.2.0 a fifth of the new rate. For a report with no `executed_rate` it took the orders that the library refused off a rate that already lacked them. The true ratio is 2.0.

## A shortened failover

`failover.toml` at 35% of its length passed at d6046fef. The worst wait was 108 ms when the leader was killed, 565 when it was paused, 272 when it was cut off, 55 when it handed over, and 1,542 when a front end was killed.
