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
