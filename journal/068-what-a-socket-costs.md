# 068: What a socket costs, and how little of that is ours

**Problem.** At peak ten desks take 4.4 to 4.9 processors, and eight load threads 4.2 to 4.5. The second machine is full, so whatever
they give up would go to the sequencers.

**Where it goes**, in percent of the thread, from a profile of the whole machine:

| | Desk | Load |
|---|---|---|
| `send`, which over loopback includes the peer's receiving and often its acknowledgement | 50 | 43 |
| `recv` | 9 | 12 |
| `epoll_wait` | 8 | 8 |
| Outside the kernel | 29 | 34 |

A desk makes 35,000 sends, 31,000 reads and 4,100 calls of `epoll_wait` a second, so there is no needless call to remove.

**Method.** Every desk and load thread changed variant together, every 67 ms for 39 s of one run, and we read their processor time from
`/proc`. That resolves 0.4%. Each line is on top of the one before.

| Saved, in percent of the thread | Desk | Load | |
|---|---|---|---|
| A visit does not look at a link that was last seen empty; reused buffers hold 2 KB instead of 256 bytes | 1.6 | 0.4 | **Kept** |
| Touch the sessions of a batch of responses, or of the requests that are due, in a short loop first | 0.5 | 1.3 | |
| Touch the connections that are about to be visited | 1.1 | | **Kept** |
| Gather the ready sockets, and touch them and their handlers before reading any | 0.5 | 1.2 | |

What we kept saves about 0.15 processors. The other two would save as much again, for a `touch` method on four interfaces and on the
client library's `Session`. They are in [experiments/touching-sockets](../experiments/touching-sockets).

**Socket options**, changed every 400 ms in another run, which resolves only 1%:

| Saved | Desk | Load | Why not |
|---|---|---|---|
| Reno instead of BBR | 1.7 | 1.5 | It would overrule the operator's choice for clients on real networks |
| Edge-triggered epoll | 0.8 | 1.8 | One missed edge is a session that hangs |
| Both | 2.8 | 2.1 | |

**Moving between processors** costs more than any of these. A desk wakes 2,600 times a second, and 750 times it is on another processor.
We dealt the 18 threads into groups, and changed that every 2 s:

| Their 15 processors | Processors used | Waiting for one | p50, ms | p99 of twelve seconds, ms |
|---|---|---|---|---|
| Shared by all | 9.44 | 1.74 | 3.2 | 5 to 11 |
| Three groups of five | 9.04 | 2.26 | 3.0 to 3.3 | 6 to 11, and once 227, which we did not explain |
| Five groups of three | 8.82 | 2.35 | 3.0 to 3.1 | 5 to 8 |

Another run had 9.28 and 8.71 for the first and the last. We did not try it on the second machine, where groups would be fuller, and where
one processor for each desk was much worse ([037](037-seating.md)).

**Bare acknowledgements** (reasoned, from the sockets' counters and the kernel's rules). A gateway already sends its own with the response.
A client's could only ride on its next request, which for most sessions comes later than the 40 ms that the kernel will wait, and a timer
then finds the socket cold. Those of the leader are at most 7% of its consensus thread, and Linux acknowledges every second small packet
whatever `TCP_QUICKACK` says.

**Our wrong guess** was that reading ahead would do here what it did in the core. Nearly half of the samples outside the kernel were first
touches, but that is an eighth of the thread, a cycle has only about twelve sessions to overlap, and the touching loops still wait.
