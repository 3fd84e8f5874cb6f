# 085: A load without pauses, and only a sixth cheaper

**Problem.** At peak the load took 5.3 of 21 busy processors, 2.1 of them outside the kernel, and each of its processes stopped for about
13 ms every few seconds to collect garbage. Both are charged to the venue. We set out to halve the time outside the kernel and to remove
the pauses. The pauses are gone. The time fell by a sixth.

**Method.** A quarter of peak, with the same 5,000 sessions and 25,000 requests a second on each thread, on a machine busy with other
work. Two runs of one build differ there by as much as we gained. So the builds were compared *within* a run: `--load-port` lets each share
run in a process with its own jars and flags, and `perf` counted each one's samples.

**Where the time went.** Of the samples outside the kernel, before: recording 10%, the round over idle sessions 8% (with the heartbeats that
it sends), six clock readings a request 4%, the subscribers 14%, and the event loop and its naps 13%. Most of the rest was the first touch of one
object or another. Of the garbage, 97% was the three objects that a session made for each request.

**What was kept.**

| | Instead of |
|---|---|
| A session's requests are a linked list, from a `RequestPool` that a thread's sessions share, last in, first out | Three new objects each, and two queues. A ring in each session would make no garbage either, but would be cold at every use (reasoned) |
| A session that is owed nothing says how long it can rest, and the round passes it by in an array of times | Ten visits a second. A trader's own client now also sleeps until its heartbeat |
| The audit hooks are given the session's clock reading | Two readings a request, not six |
| The recording stores the span of a word that changed | A loop over each changed byte. Recordings grew by 9% |
| A trader's oldest due time and newest aggressive order are plain fields, and a search for an order starts among the young ones | Queues and a binary search that missed the cache |
| One full collection before the phases, and a young space twice as large | Moving the sessions in the first seconds of trading |

| Processors outside the kernel, for one thread | Before | After |
|---|---|---|
| Four runs, side by side | 0.152, 0.140, 0.144, 0.127 | 0.128, 0.118, 0.124, 0.106 |
| Garbage of a process with three such threads | 11 MB/s | 0.13 MB/s |
| Its pauses in 20 s | Two, of 4 to 11 ms | None |

The kernel's 0.30 to 0.37 did not change. The young space lasts over half an hour at that rate; we did not measure the pause that
then comes.

**The benchmark's own process** takes 0.06 processors while it trades, and its recordings are in memory, so there is no writeback. But it makes
3 MB of garbage a second, mostly by reading statuses, and began the phases with its young space three quarters full. That collection takes 19 to
46 ms on a thread for nearly every core, because it moves the checker's model, and at peak it would have fallen within the run (reasoned). It too
is now done beforehand, and `/proc` is read with less waste.

**Tried, and not kept.** Two nearly equal builds differed by 9% in one run, so none of these is proven.

| | Against the same build in the same run |
|---|---|
| No fence after native calls (`UseSystemMemoryBarrier`) | 0.88, 1.03, 0.96 |
| Compact object headers | 1.01; with the above, 0.83 |
| No bounds checks in Agrona and Netty | 0.83; with both of the above, 0.94. A recorder of evidence should keep them anyway |

**What remains** has no peak above 4%. About a third is still first touches: Netty's registration and its map, the link, the connection, the
session and the trader, once to send and again 2 ms later to receive. Fetching the sessions of a cycle together might save a tenth (reasoned),
which is 3% of the load with its kernel time, and would put dummy reads into the library.

**What it cost.** A session now counts a gateway's silence from the request itself. Before, it counted from its last visit, which in the load
was up to 100 ms earlier, so the load left a frozen gateway sooner than a trader's client would have. The round now takes 25 ms, so as not to be
late instead. With one of two gateways frozen, the worst wait was 860 and 890 ms before, and 926, 973 and 1,450 after. The last is what
a session waits if its scout is not told that the other gateway is prompt; we did not confirm that this was why.

**Wrong guesses.** That allocation was much of the time: it was the pauses, but little of the time. That 7% of the samples were in Netty's
check of a reference count: it is merely the first thing after the return from `send`.
