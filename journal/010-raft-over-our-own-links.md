# 010: Ratis talks over our own links

**Problem.** With gRPC, Raft would have had its own TLS, would have ignored the `isolate` fault, and would have given the
rejoin guard nowhere to stand. It also cost the leader 2.5 cores, and a lost leader 270-515 ms (`journal/002`).

**Choice.** Ratis keeps terms, votes, the log, the count for committing and membership change. We carry its messages on
the platform's links (`Transport`, `Inbox`), and feed followers from the thread that reads ingress (`Replicator`), so an
entry leaves in the cycle that logged it.

**Measured** one after the other at 300,000 a second, JDK 25 and ZGC, on a machine that others were using (load average
14-25 of 32). One run each, of 6-10 s. The spike stops the clock at the leader's acknowledgement; we stop it a process
later, at a reader of the relay. Milliseconds.

| | p50 | p99 | p99.9 | Cores: leader, follower |
|---|---|---|---|---|
| The gRPC spike, 256 KB preallocation | 2.45 | 4.3 | 21.9 | 2.5, 1.1 |
| Our links, as first written | 1.11 | 4.3 | 6.9 | 1.5, 1.0 |
| With `journal/012` | 0.97 | 5.0 | 9.0 | 1.2, 0.8 |

The median is less than half. **The p99 is not shown to be better**: on this machine it follows the load average. Our
cores include the compiler, still busy this early; a longer run settled at 0.9 and 0.6.

**Elections.** Ratis's follower sleeps a random timeout and only then looks at the time, so it stands after one to two
timeouts, and a closed socket tells it nothing. `LeaderWatch` has the member with the best log stand as soon as a majority
has lost the leader. That let the timeout go *up* from 150 to 250 ms. No run had an unprovoked election, at load averages
up to 65. Worst wait at the relay, 300,000 a second, two runs:

| Leader killed | Frozen | Cut off | Handover |
|---|---|---|---|
| 196, 137 | 358, 316 | 286, 282 | 37, 26 |

A kill should cost no more than a handover. A log of class loading showed why it did: the successor spent over 120 ms
loading the leader's code. Each member now leads a throwaway group at its start (`Rehearsal`), which took a kill at 30,000
a second from 208 to 112 ms; the second figures above are with it. Code that needs followers is still cold.

**Overload.** Offered 9 million a second for a few seconds, it numbered 2.45 million, with no election and at most
1.2 GB resident. At 1.2 million the p50 was 2.9 ms and the p99 10.5, seven seconds after the start.

**What we found in Ratis 3.2.2 by reading**, and guard against in `Inbox`; none of it was provoked.
- A follower's append is queued to a pool outside the server's lock, so a vote can be judged on a log without it.
- A resent entry that is in memory is acknowledged whether or not it is on disk yet.
- A member frozen for a minute shuts itself down.

**What it costs.** `RatisInternals` uses reflection in three places, to move steps between threads. They are looked up at
the start, so another version fails at once. `Replicator` is ours to get right; its bugs so far are in `journal/013`.
