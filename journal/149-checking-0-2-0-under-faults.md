# 149: The promises under faults, after the new rules and formats

**Problem.** Since `57e8122` the Raft entry format, the scan of segments, the entries in flight, the relays' voting and the rules had all changed.
The benchmark had also begun to count late rejections and lagging feeds. A model that wrote none of it ran the instruments again. Every run is below.

**No run lost, repeated or altered anything. Two things were late:** drop copy, which is fixed, and the backlog after an outage, which is not.

The machines were virtual, with tunnelled networks and speeds that vary by up to a factor of two. "With the fix" is `55eb72d` and the change to the drop copy
client alone. `a5c1db5` also has small changes to liquidation and TLS. Later commits were not run.

## One machine

Two runs had failed earlier on a shared machine with a load average of 50 to 100, and those failures stand. The audit had 43 late outcomes, the worst
2.15 s. Chaos seed 1 had 12,695 after `kill all` ([150](150-the-benchmarks-new-contract.md)). Each run below had an idle machine of 8 cores.

| Run | Build | Result |
|---|---|---|
| Audit, seeds 1 and 2 | `57e8122` | Passed. Longest waits 0.94 and 0.91 s |
| | `55eb72d` | Passed. 0.93 and 0.90 s |
| | `a5c1db5` | Passed. 1.01 and 0.92 s |
| Chaos seed 1, five times on each, in turn | `57e8122` | All passed. Worst waits 11.9 to 13.1 s, outage included |
| | `55eb72d` | All passed. 12.5 to 14.2 s |
| Chaos 1 to 100 | `55eb72d` | **25, 54 and 58 failed**: drop copy up to 2,048 ms behind |
| Chaos 101 to 108, dropping history | `55eb72d` | **103 failed**: 2,027 ms |
| Chaos 201 to 220, with two desks | `55eb72d` | **209 failed**: 2,053 ms |
| The same 128 seeds | With the fix | All passed, with 5.9 million requests and 5,520 liquidations |
| Simulation, 3,600 seeds, on the shared machine | With the fix | Passed |

Neither earlier failure came back, so a lack of processor time is their likely cause. That is not proved. Seed 1 leaves 10 s or more of backlog for processes that
have just started, so it is exposed to the fault [below](#the-backlog-after-an-outage).

### Drop copy

In all five failures a drop copy replica was paused or cut off for over 2 s. `DropCopyClient` waited 2 s before it left a silent
replica, so it could never meet the new limit.

| Option | |
|---|---|
| Excuse the time that a client takes to notice (reasoned) | It weakens the check, and the firm is still behind |
| Send a TestRequest early, and leave sooner (reasoned) | Every answer takes a number in the sequence, so idle firms would cost more |
| **Wait 1.25 s, as market data's client does** | Chosen. It is one constant for both. An idle connection may move needlessly if a heartbeat is 250 ms late |

`DropCopyClientTest` failed first. A hung replica and an election at once could still use up the remaining 750 ms, since a Logon is sequenced.

## Separate machines

These were laid out as in [140](140-a-snapshot-that-was-not-there-yet.md): 14 replicas, 20,000 sessions, a million resting orders and 30,000 requests a second, with the checker on.

**Power cut to every machine**, with over 22 million records of history, on `55eb72d`. Times are from the start of the processes.

| | First gateway serves | Last gateway | Market data, drop copy and risk | Backlog done | Late outcomes |
|---|---|---|---|---|---|
| 1 | 8.7 s | 9.1 s | 10.1 to over 12.3 s | 13 s | 101,533 |
| 2 | 8.8 s | 10.1 s | 10.7 to 13.8 s | 17 s | 44,823 |

Trading resumed within the 10 s that we want, though later than in 140. **Both runs failed** the stricter check that everything is answered by then, and also on 11 and 10
counts of feeds and risk being behind. The load's own two threads were up to 12 and 14 s late, so the last two columns measure them too.

**The leader's link held to 20 Mbit/s** for 10 s, five times in one run on `55eb72d`. It handed over each time. The worst waits were 440, 477, 497, 548 and 497 ms, and the run passed.

**Mixed faults**, with the fix and two desks, while prices fell by 15%. There were 24,265 liquidations of 499 accounts.

| Fault | Worst wait |
|---|---|
| The leader is cut off | 397 ms |
| The leader is killed | 227 ms |
| The leader is killed and wiped | 227 ms |
| A gateway and a witness are cut off | 913 ms |
| All sequencers are killed and lose power | 11.7 s, outage included. **The run failed, with 41,684 late outcomes** |
| The leader loses power | 405 ms |

### The backlog after an outage

That outage was declared over 5 s after the restart. To find the cause we made three shorter runs with that fault alone, and watched each node's number four times a second.
Each outage lasted 10 s, and about 400,000 requests had to be sequenced before the venue was level again.

| Build | Processes of traders | From a majority being ready until level | The outage was taken to end | Verdict |
|---|---|---|---|---|
| `57e8122` | 2 | 2.3 s | 5 s after the restart | Passed |
| `a5c1db5` | 2 | 2.8 s | The same | Passed |
| `a5c1db5` | 8 | 3.2 s | When a majority was ready, as in chaos | **Failed**: 104,043 late |

**The two passes are worth nothing.** A majority was ready after about 3.4 s, so the fixed 5 s excused too much, and all three broke the two seconds. The fault is
therefore older than these changes. The new build may be slower at it, but three runs cannot tell.

We first blamed the load's two threads, and were wrong, since eight did no better. The stream ran at 130,000 to 170,000 records a second. Sequencers, witnesses and
gateways stayed level with each other, and a gateway mostly had under 4,000 requests in flight. That points at the gateways' admission, which we did not confirm.

**Left.** Any fixed rate is too slow for some outage. The cure is to reject a session's expired requests with one record. Until then, these machines keep the promise
after about 6 s of outage at 30,000 a second, by arithmetic. Passes before [150](150-the-benchmarks-new-contract.md) did not count late rejections, which are most of a backlog.

## The tests

[191](191-the-evidence-for-the-first-design.md#changes-to-the-fault-tests) has the verdict on each changed test. Two were made stricter.
`put-back` found all four defects on `55eb72d`, and again later with its new fifth check. `--tuned` gives a gateway several desks only
with over 60,000 requests a second and nine cores or more, so chaos needs `--set GATEWAY_DESKS=2` for them.
