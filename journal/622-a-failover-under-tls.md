# 622: A failover under TLS

## Problem

`failover.toml` with TLS had 82,920 late outcomes, while the load's threads were 92% busy and the desks 82% ([533](533-where-tls-went.md)).

## More threads

Under TLS, front ends that share a machine now have three desks instead of two, and the load has sixteen threads instead of eight, with the same traffic.
Each row is one checked run on a 32-processor Zen 3 machine, beside a sampler that took about half a processor.

| Threads | Run | Result | The killed front end cost, ms | The host withheld, s |
|---|---|---|---|---|
| More desks | 35 s of that traffic, with only the last fault | **Failed**: 6,010 late outcomes | 3,616 | 64 |
| More desks, and more for the load | `failover.toml` | **Failed**: 48 late outcomes | 2,073 | 32 |

In the second run three to five processors were idle while about 25 threads waited for one, and p50 between the faults was 45 ms. So that machine is full in all but name, and still more threads would not help.
In the second of the kill, handshakes took 2.3 processors, and the compilers of the load and the front ends 3.

## A larger share for handshakes

Five front ends have room for only half of the standbys, so each desk and each of the load's threads makes 400 to 500 handshakes when one is killed. Other threads do their arithmetic, and post each step back.
A thread took such steps for at most 1 ms of a cycle, however long its cycles were. With thousands of connections it now takes them for half of a cycle, up to 20 ms.

In [a rig](../experiments/handshake-share) with cycles of 30 ms, 500 handshakes took 13 to 21 cycles before, and 7 to 11 after. Those are nine waves each, in three runs in turns on a busy machine.
The price is that a wave of handshakes can double a busy desk's cycle, as it always could an idle one's.

## With both changes

Each row is one checked run of 8ed5048b, in this order, on one 32-processor Zen 3 machine. No answer was wrong. The percentiles are those of the measured phase, and times are in ms.

| Run | Result | p50 | p99 | µs a request | The host withheld, s |
|---|---|---|---|---|---|
| `failover.toml` with TLS | **Failed**: 1,112,135 late outcomes, and 15% shed | 81 | 844 | 58.1 | 171 |
| `failover.toml` | Passed | 8.2 | 80 | 50.6 | 3 |
| `peak.toml` with TLS | Passed | 21 | 95 | 58.5 | 1 |
| `peak.toml` | Passed | 8.1 | 20 | 47.7 | 1 |

| Worst wait | Killed leader | Paused | Cut off | Handover | Wiped follower | Killed front end |
|---|---|---|---|---|---|---|
| The goal | 100 | 300 | 300 | 30 | | |
| Without TLS | 91 | 428 | 292 | 51 | 76 | 716 |
| With TLS | 25,587 | 817 | 896 | 635 | 711 | 1,826 |

**TLS takes 1.23 times the processor time at peak,** where the goal is 1.15. The desks took 9.0 processors instead of 6.5. The 1.15 of `failover.toml` comes from a run that failed, and does not count.

**`failover.toml` still fails with TLS, and this run was the worst of the three.** From its first second the venue executed only 86,000 requests a second, and over the run sessions moved 36,000 times for silence or trouble.
Some orders of that first second waited until just after the leader was killed, at 25 s. The later faults were then all in time. We did not keep the nodes' logs, and did not run it again.

| Possible cause | For | Against |
|---|---|---|
| A cold start on a starved host set off moves, whose handshakes kept the machine full | Front ends do not warm up. The first second's worst wait was 0.5 to 1.8 s in the three runs of which the host withheld at most 64 s, and 11 and 26 s in the two of which it withheld more | Nothing says when it withheld them |
| The larger share for handshakes, or the further threads, fed that | The run before them recovered after 11 s | `peak.toml` began cleanly on the same build |
| Something was stuck at the leader | The longest waits all ended within 2 s of its death | The other runs show nothing like it |

A next run should keep the logs. Seven or eight front ends would have room for every standby, but would make the fault test easier ([P3](bugs/P3-many-sessions-move-under-tls.md)).

## A run that passed

One run at 0c170b44, alone on 32 processors of which the host withheld 54 s, had no late or wrong outcome, and shed 9 orders. Its p50 was 22 ms, its p99 197, and the killed front end cost 1,304.
Nothing had been changed for this scene, so the cause of the failure above is still not known.
