# Entries stay spaced, and four goals for short waits stay missed

## The problem

At 40,000 requests a second, p50 had gone from 3.5 Y to 5.0 Y, against a goal of 2.5 ([541](541-fewer-entries.md)). The suspect was the rule that an entry waits 0.8 ms for each one in flight.
A frozen leader cost 489 ms, a cut-off one 368 and a handover 73 to 142, and an idle venue took 1.2 processors. Nothing was changed for speed here: this entry has the measurements, and why.

The timed runs are of 184e8706, on one machine with 32 virtual Zen 3 processors and no other work.

## Spacing entries

[The designs](../experiments/hops) took turns of 0.6 s within each of three runs of `spot.toml`, cut to 17 s: `PLAN=0,2,8194 experiments/hops/run spot 17`. Each median is of about 470 traced orders.
[Aeron Cluster's bare echo](../experiments/consensus-aeron) with fsync ran for 8 s after each. Times are in ms.

| Design | p50 in each run | In Y | Idle processors |
|---|---|---|---|
| **As it is** (0) | 2.89, 2.53, 2.45 | 5.2, 4.4, 4.0 | 21.2, 21.5, 21.9 |
| No spacing, and four in flight, as in 0.3.0 (2) | 2.76, 2.27, 2.35 | 4.9, 4.0, 3.8 | 18.6, 18.9, 18.6 |
| The same, and the load sets no interval (8194) | 2.62, 2.29, 2.26 | 4.7, 4.0, 3.7 | 19.1, 19.1, 19.0 |
| Aeron Cluster's echo | 1.37, 1.29, 1.35 | 2.4, 2.3, 2.2 | |

Y was 0.56, 0.57 and 0.61 ms. The host withheld 15 s in the first run, and about 1 s in the others. The last two designs should be equal at this load, so their difference shows the noise.

**Spacing costs about 0.2 ms, or a third of a Y, and saves nearly three processors.** Without it an order waits 0.3 ms less for an entry, and then 0.15 more for the disks, which are busy with the last one.
So the guess was mostly wrong. The same code gave 4.0 and 5.2 Y within five minutes, which is nearly the whole of the supposed loss.

We did not confine spacing to heavy loads. That would take a quarter more of the machine for 8% of the median, and would still miss the goal by over a Y. **The venue is also slower than Aeron's echo,** by over 1.1 ms.

Of the 2.45 ms, the load's own sending and reading are 0.57, the wait for an entry 0.32, replication with disks and commit 0.56, the core 0.18, and the other hand-offs 0.82.
**Ratis's part is about 0.04,** as [351](351-what-the-sequencers-cost.md) measured it.

## Losing the leader

This is one run of `failover.toml`, cut off after its fourth fault, with [the marks](../experiments/failover). It passed with every answer checked and nothing shed, and had no election beyond the four that were due. Times are ms after the fault began.

| | Noticed, or urged | Takes input | First output | Worst wait | Goal |
|---|---|---|---|---|---|
| Killed | 14 | 34 | 40 | 60 | 100 |
| Frozen | 207 | 230 | 239 | **480** | 300 |
| Cut off | 216 | 235 | 239 | **313** | 300 |
| Handover | 24 | 45 | 51 | **45** | 30 |

From standing to the term's first commit took 14 to 19 ms. **That is the most that can be Ratis's:** it covers saving two votes, the change of role, and our own probe and fsync.
A handover stops output for about 27 ms, and between faults p99 was 23 ms, so its goal leaves no room for an election at this load.

A frozen leader has cost more than a cut-off one in every run at peak. We guessed that the followers were still giving it double the timeout ([352](352-failovers-and-restarts.md)), or that the worst wait came when it woke. **Both guesses were wrong.**
Output resumed at the same moment in both cases, and the waits after its return were at most 60 ms. The difference is in the backlog, whose worst waits were these.

| Waits that ended, in ms after the fault | 200 to 300 | To 400 | To 600 | To 1,000 |
|---|---|---|---|---|
| Frozen | 272 | 340 | 475 | 479 |
| Cut off | 262 | 312 | Under 20 | Under 20 |

Waits that grow to just under 500 ms are what a desk's fair turns give its busiest sessions. So probably some desk did not widen its window for that silence ([542](542-a-silence-widens-the-window.md)). That is not shown, and it is where to look next.

A timeout of 150 ms should bring the cut-off leader within its goal. We did not try it, because on a busy machine living leaders were silent for 102, 214 and 236 ms within ten seconds.

## An idle venue

| After `meridian up` | Processors | Of which the compilers | Wake-ups a second |
|---|---|---|---|
| 30 s, on a very busy machine | 1.23 | 0.26 | 9,600 |
| 30 s, another cluster | 1.08 | | 8,100 |
| That cluster after 5.5 minutes | 0.60 | 0.04 | 9,300 |

Each is one sample of 20 s from `/proc`, beside other work that varied. So up to half of the known figure seems to be a young JVM's. **The goal of a quarter is still missed.**
In the first sample the largest part was the three consensus threads, with 0.19, and Ratis's own threads took about 0.01. The rest is heartbeats in some thirty kinds of thread, and slower ones would notice faults later.

## Runs that failed

Two trials of the scripts ran on 12 shared processors of a machine with a load average near 280, and both failed.

- `failover.toml` at 50,000 a second had 57,518 late outcomes, with waits of up to 4.7 s between its faults too. No answer was wrong, and it had only its four elections.
- `spot.toml` at 10,000 a second, with the traced designs and no fault, shed 23% and had 22,762 violations. The script keeps no log, so **their kind is not known.**
  To find it we ran that twice more. On a calmer machine it had none, and held to two processors it had only late outcomes.
