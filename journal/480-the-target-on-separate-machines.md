# 480: The target on separate machines

## The questions, each written before its runs

On 32 processors that also make the load, a crash of 600,000 a second cannot fit, whatever the core does ([360](360-the-whole-venue.md#the-roofline)). Every deciding thread there also waits for a processor and shares its cache.
So one machine cannot say what the design carries.

1. With a machine for each node, at what rate of crash traffic does the venue saturate, which thread gives way first, and which are next? Does it keep that rate when the leader's zone is cut off?
2. The risk replicas gave way before the witnesses. Do the first changes of [481](481-a-cheaper-risk-replica.md) end that?
3. The first run of `target.toml` overloaded the links of its load's machines. What does it do with enough of them? And does a true power cut of every sequencer at peak lose anything?

## The command

| Option | |
|---|---|
| A script beside the benchmark, as in [483](483-release-0-2-0-on-separate-machines.md) | It had to repeat how the benchmark sizes heaps, settings and the load, and could kill nothing |
| A service on each machine | More to install, and it outlives a run that fails |
| **`bench --machines`: one ssh connection to each machine carries the build, the faults and the log** | Chosen. When the connection ends, the machine's processes and files go |

These machines had no ssh, so every run here was started by hand from `--pack`. The path through ssh has run only in `MachinesTest`, with a shell in its place. For the same reason the workloads' killed leaders were left out.

## The machines

Each node had a virtual machine on a shared host: 4 processors for a sequencer or a front end, and 8 for a replica. The links are tunnels that use those processors. There was no TLS.
The hosts withheld up to 3 of a replica's 8 processors, and that decided which one fell behind. Clocks differed by tens of milliseconds, so short lags of market data and drop copy mean little.

| Set | Processors | Front ends for orders; machines for the load | A bare echo at 20,000 a second: p50, p99 | Processor-hours |
|---|---|---|---|---|
| 1 | Zen 5 | 9 and 10; for the target 12 and 12 | 3.1 and 12 ms | 48 |
| 2 | At least partly an older generation | 9 and 10 | Not measured | 28 |
| 3 | Zen 5 | 18 and 20 | 1.1 and 4.2 ms | 73 |

## Every run

| Set | Code | Workload | Executed in the fall | p50, p99, ms | Verdict |
|---|---|---|---|---|---|
| 1 | 0.3.0, profiled | [A ramp](../experiments/machines/ramp.toml) | All, up to 600,000; 526,000 of 800,000 | 50 and 123 at 600,000 | Not checked |
| 1 | The same | `twice-the-peak` | 567,000 | 82, 569 | Failed: a risk replica 3.3 s behind, a subscriber 8.4 s, and a witness still catching up at the end |
| 1 | The same | `target` | 358,000, and 265,000 without the zone | 38, 1,180 | Its check was cut off. Waits reached 32 s in the warm-up and 61 s later |
| 2 | 0.3.0 | `twice-the-peak`, three runs | 438,000, 377,000, 469,000 | p99 696 to 737 | Not checked |
| 2 | With the first changes of 481 | The same, in turns with those | 431,000, 451,000, 460,000 | p99 623 to 762 | Not checked |
| 3 | 7ffe3de7 | Five runs | [performance.md](1423-earlier-figures.md#on-separate-machines) | | Two passed, one missed its marks, two failed on time |

No checked run had a wrong, lost or repeated answer. The ramp of set 1 carried 600,000 and that of set 3 did not, so nothing here shows that 7ffe3de7 is faster than 0.3.0.

## What gives way

1. **The deciding thread,** at about 550,000 to 600,000 a second of `twice-the-peak.toml`. A risk replica's needs a tenth more than a witness's. With a million accounts the limit is 450,000 to 550,000, and about 250,000 while 80,000 accounts are in distress.
   Over the fall of the target, reading ahead took a quarter of a witness's thread, liquidations 12% and ticks 4%.
2. **Drop copy, once it is behind.** In set 3 it was 13 and 16 s behind, with its threads a third busy. In the first of those runs its machine had lost two fifths of its processors. In the second it was still 16 s behind after 15 s of calm.
   The archive then answered 30 to 60 questions a second. A firm that has left the recent output is served by one question at a time, of at most 256 KB, over two links. We think that this is the cause, and have not proved it.
3. **Moving 40,000 sessions.** The last of them arrived about 4 s after their zone was cut off, in a venue that was overloaded already.
4. **The risk role's own thread,** which was 82% busy in `crash.toml` and 77% in the target.

The sequencers' busiest thread was under a third busy, and the desks about a third.

## The power cut

All three sequencers lost power 47 s into `peak.toml`, with their unsynced writes, and were started 1.3 s later. One led 2.3 s after that start, and two were ready after 2.9 s. The time from the cut until then was declared as an outage.
Nothing was lost, and every other promise held. The worst wait was 5.7 s, and 1.3 million orders were refused or passed their deadlines.

## Found on the way

Opening 500,000 positions took 195 s, and [360](360-the-whole-venue.md#wrong-guesses) had not found why. Each of those logins asks the archive for its first response, and the archive knew only which run of 64 chunks had a stream, so it decoded a page of each.
It now has a list for each chunk until there are 512. That step then took 91 s, and connecting 120,000 sessions took 21 s instead of 58. Those are one run each, on different machines.

## Wrong guesses

- That 12 machines could make the target's load. The heartbeats of 10,000 idle sessions alone were 24,000 packets a second each way, on links that give way at about 50,000. The waits of a minute began when one machine's link reached that (O36).
- That 600,000 was out of reach by a factor of two. That factor was the one machine.
