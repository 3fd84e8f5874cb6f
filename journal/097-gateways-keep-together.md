# 097: Under overload, gateways keep together

**Problem.** Lasting overload collapsed the venue (096), and quiet sessions waited for seconds (092). We had blamed the archive, and
clients that move too readily. Those only finished the job.

**The cause.** We made gateways' replicas unequally slow on one machine ([experiments/overload](../experiments/overload)). Twenty seconds into
the overload two of six gateways were a million records behind, with 5,000 sessions each, and said that they were ready. Each gateway admits requests at
the pace of its *own* replica, but every replica must apply *everybody's*. So the fastest set the pace, and the slowest fell behind without
limit. They kept their clients, because no other gateway was prompt. When those clients did move, what they had missed was long gone from memory.

**Options** (reasoned; only the last was built).

| Option | |
|---|---|
| Make moving cheap, and let the slow shed | The rest take on their sockets and become the slow. Each move cancels orders |
| Pace to the median gateway | The same churn, among half of them |
| The leader holds batches back until the slowest has room | Precise, and the deadline would cover the queue. But one queue for all means that the quiet wait like floods |
| Fast gateways delay their outcomes | The same |
| **A request counts as in flight until the slowest gateway has applied it** | The queue stays in the clients' sockets, where the quiet can be picked out |

**Choice** (`Convoy`). A gateway that is 200 ms behind, and whose clients have nowhere better to go, asks the others to wait. Three things keep that from
becoming a way for one node to stop the venue. It is assumed to move on between its reports, so a frozen one holds up nobody. A lag that it
already had is made up over four times as long. And if most of the others' replicas are then idle for a third of the time, it drops out and sheds its clients.

**Four more faults** came to light once the lag was bounded.

| Fault | Now |
|---|---|
| "Two requests are always allowed", times 30,000 sessions, is a second of queue that nobody controlled | When allowances alone fill the pool, everybody waits for a turn |
| A session was ranked by what had been *read* from it, so whoever was held back looked quiet | Its unread bytes count too. Only the head of the line is measured |
| An eighth of the turns *offered* went to the oldest. Floods use their turns and the quiet do not, so floods got most of the venue | A turn is charged at what waits in the socket. Overbooking is gone |
| The price feed was among the loudest sessions, so it starved, and 307,297 orders were rejected for a stale index | Price feeds and operators never wait for a turn. Review then found that a busy feed could take all the room, so their requests take none |

The archive now skips reads that nobody waits for, and answers a crowd without two wake-ups for each. Neither was measured by itself.

**Measured** with 30,000 sessions, 240,000 offered a second for 20 s, and replicas that manage 70,000 to 95,000. One run each, on a busy machine.

| `session_zipf` | Build | The quieter half: p50, p99, worst, ms | Sessions sent away | Answered a second | Late outcomes |
|---|---|---|---|---|---|
| 1.1 | Before | 836; 5,800; 9,896 | 9,943 | 89,279 | 563,427 |
| | After | **16; 578; 1,106** | 0 | 68,413 | 21,155 |
| 0.8 | Before | 2,359; 14,680; 28,180 | 10,966 | 87,353 | 490,897 |
| | After | 19; 1,982; **12,255** | 0 | 69,906 | 100,206 |

At 0.8 the quieter half alone sends half of what the venue can carry, and differs little from the next quarter, so some of it is ranked wrongly. The late outcomes
that remain are the loud sessions' cancels. `ConvoyTest` failed first in three of its cases, with quiet waits of 6.7 and 7.8 s. Journal 099 has separate machines.

**The price** is a fifth of the throughput here: that of the slowest gateway, not the fastest. A session with one request at a time can now be held back.

**What failed.** With all seventeen replicas' threads on one processor, and one of them at a low priority, the venue ran at 31,000 a second where the old build
did 109,000. The others were never *idle*, only waiting for their turn on the processor, so the slow one did not drop out. We found no cheap way to tell that from being
busy, short of letting the convoy go now and then to see. With so little capacity the quiet waited 40 s.

**Wrong guesses.** That `OverloadTest` showed the ranking to work. It failed at 5.2 s after a change of 130 in the room that was counted, so it had passed by luck.
