# 542: A silence after a calm widens a desk's window

## The problem

[A marked run](../experiments/failover) of the whole venue at 300,000 a second, on 32 processors, showed that a worst wait is far longer than the time without a leader. It had no election that no fault caused. Times are in ms.

| | Kills | Pause | Isolation | Handovers |
|---|---|---|---|---|
| Until the first output | 44, 19, 30 | 246 | 266 | 20, 21, 35, 22 |
| The worst wait | 90, 101, 100 | 489 | 368 | 106, 73, 102, 142 |

A desk's window is full after 125 ms. Sessions then take fair turns, so the busiest wait until the whole backlog has gone. [O37](bugs/O37-long-round-trips-starved-the-venue.md) begins in the same way:
when every round trip grows at a stroke, the desk first hears nothing for just that long.

## Options

| Option | Result in the desks' simulated tests |
|---|---|
| Widen the window by any silence that follows a calm | Eleven older tests failed. An overload that began with an election had waits of 3.2 s |
| Only while requests come no faster than before, and until the window is full | One failed. The busiest desk lost its allowance in a long election, and then yielded to the others' queue |
| Only while requests come no faster than before | Four failed. A flood that began just before the silence passed for the usual rate |
| **The same, unless the window fills within the first 100 ms** | All pass |

| Added to each trip, at half of capacity | Refused before | After | Longest wait before, ms | After |
|---|---|---|---|---|
| 120 ms | 0 | 0 | 283 | 123 |
| 200 ms | 1,552 | 0 | 622 | 203 |
| 300 ms | 22,434 | 0 | 1,006 | 303 |
| 500 ms | 51,746 | 0 | 2,763 | 503 |

The price is that, just after an election, a quiet session's request waits behind the backlog too. In the simulated venue, whose sequence takes one desk's backlog after another's, an election of 240 ms had a worst wait of 360 ms, where it was 315.
A real leader takes them side by side.

**The gain for a real failover is not shown.** In the one run of `failover.toml` since, at 8a76a6ef, the host withheld 1,748 s of processor time. It failed with 76,206 late outcomes and 28% shed, and p50 was 537 ms between the faults.
It had no wrong answer, and no election that no fault caused.

## A restart

All three sequencers were killed at 300,000 a second from 60,000 sessions, and started a second later, once. Times are ms from the start of the program.

| The node is built | The log is checked | Ratis is open | A leader takes input | The log is replayed, and output comes |
|---|---|---|---|---|
| 855 | 1,254 | 1,383 | 1,749 | 2,464 |

So answers begin within the goal of 3 s. **But that run failed,** with 241,203 late outcomes. A new timeline has every session log in again, and the backlog took 6.6 s on that full machine.
At the 40,000 a second of `spot.toml`, one run passed: output came after 2.0 s, and the whole backlog was answered after 2.55.
Ratis's part is about 0.4 s, in opening and in its first election. Nothing was changed for this.

## After an outage

The wider window outlived an outage, and sessions that kept their windows then waited behind those that kept none: 2,006 ms in `clientsWhoKeepNoWindowDelayOnlyThemselves`, against 924 before. A silence now counts for nothing once it is longer than a client's window, which gives 1,596 ms.
Ending it as soon as the wider window was full made clients refuse orders after an election of 600 ms.
