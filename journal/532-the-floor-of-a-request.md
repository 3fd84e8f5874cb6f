# 532: The floor of a request, and what was above it

## Problem

In `crash.toml` on one machine the desks took 36 µs for each executed request, and the load 33, where a bare echo takes 12 on each side. On separate machines idle sessions made nearly as many packets as orders did.

## The count

| For a request of `crash.toml` that is not held up | Number | Measured by |
|---|---|---|
| Writes by the client, and reads by the desk | Up to 1 | No read is made that could only find nothing |
| Writes by the desk, and reads by the client | 1.45: one for the outcome, and the rest for makers' fills | Counting in a desk, at 3% of the size |
| Packets with data | 2.15, since some share a write | The kernel's counters, at full size |
| Bare acknowledgements | 1.5, of which a sixth come from a timer | The same |

The echo has two packets with data and one acknowledgement. So a desk's floor is about 16 µs. Of the 36, a quarter was for requests that were then shed, which the figure did not count.
At peak a desk spent 51% of its time in `send`, 16% in `recv`, 5% in `epoll_wait` and 1.4% in naps. The largest part of ours was the round of visits: 5.5% at peak, and 11% in the overloaded crash. No other method had over 1.3%.

## Kept

| Change | Gain, by itself |
|---|---|
| A client that is logged in sends a heartbeat every 5 s, and asks for one every 1.75 s. It still leaves after 2.5 s of silence | With a request every 2 s from each session, 4.85 packets for a request instead of 8.58. On separate machines a load machine sent 21,000 to 24,000 packets a second in `target.toml` |
| A load that is behind sends all that is due, up to 2,048 requests, before it reads. It used to stop at 64 writes, and so never got cheaper | Under TLS its lateness at p99 fell from 8.3 s to 0.42 s, and without from 610 ms to 15. Those runs differ in every change here and in the host, so this is the likely cause and no more |
| Idle connections sleep through visits, and a backlog keeps its oldest time at hand | At most the 5.5 and 11% above. It was too small for the rig to resolve |
| A session that only waits has a cycle every 100 ms, and reviews other gateways only when something is due | 5% of a client's thread in the rig, where two like runs differ by 1% |
| The nap between looks grows from 0.3 to 2 ms with the busy share | In the echo, 1 ms instead of 0.3 saves 6 to 9% on each side, and 3 ms no more |

With idle sessions, all of them together took the rig's desk from 81 to 59 µs a request, and its client from 63 to 45. With busy ones its desk showed no change.

**At full size the desks are hardly cheaper.** At peak they took 7.3 processors before and 6.6 after, in one run each on different hosts. In `crash.toml` they take 7.9, but now for all 300,000 requests a second, which is 26 µs each.

## Not kept

The first three ran in [the echo](../experiments/desk-cost), twice each, at the same time as their baseline and on the same two processors.

| Option | Result |
|---|---|
| Edge-triggered epoll | 0 to 2% |
| Reno instead of BBR | 0 to 3% |
| Clients delay their acknowledgements | The server seemed 11 to 16% cheaper. But timers sent four times as many, and their time is charged to whoever is running |
| Sockets of IPv4 only | Nothing |
| Shenandoah with huge pages, for the desks | Nothing, with 4,000 sessions |
| Holding a response for the connection's next | In a small crash, 5% of writes came within 20 ms of the last, and 17% within 50 |
| Many sessions on one connection | It would remove most of the cost, and change what the workloads mean by a session. Not built |

## Wrong guess

That 36 against 12 meant needless system calls. [068](068-what-a-socket-costs.md) had already found none, and there are none.
