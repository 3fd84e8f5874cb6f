# 099: Outages and overload on separate machines, again

**Problem.** Gateways now take an outage's backlog in the order that it was sent, and under overload wait for the slowest of them. Both changes answer
failures on separate machines (094, 096), so we went back there with `1c433f6`. We made five runs, and later a sixth, all with the checker.
[382](382-faults-of-the-first-design.md) has their figures.

**The machines.** Three sequencers and three witnesses had 4 cores each. Ten gateways of two desks, two machines for feeds and snapshots, the benchmark, and 13 for
the load had 8. Five of the gateways' machines lost 7 to 24% of their time to the host in at least one overload. We left them in.

**The outages** were declared as before: from just before the fault, until two sequencers said that they were ready and one of those led. We asked ten times a
second, and took no answer for "not ready". The leader's kill was not excused. The workload is the earlier one, written again from its reports: 8 s at
100,000 a second, then 45 s of bursts, with the partition at 15 s, the power loss at 33 and the kill at 47.

**150,000 a second passed twice, and 225,000 failed.** That does not show that the new order helps. The partitions of the two passes cost 3.4 and 3.5 s,
like that of the earlier pass, where the earlier failure's cost 4.8. At 225,000 more came late than on `14df30d` (5,244 against 3,824), after longer outages.

This is what followed the partition in the run that failed. Gateways were asked twice a second, and not at one instant.

| Seconds after the quorum was back | 0.7 | 1.2 | 1.7 | 2.2 | 2.7 |
|---|---|---|---|---|---|
| Records a second, thousands | 847 | 717 | 650 | About 290 | About 230 |
| Gateway 4: requests in flight, thousands | 13 | 21 | 41 | 39 | 9 |
| The other nine together | 112 | 122 | 74 | Under 10 | Under 10 |
| Gateway 4: sessions held | 5,936 | 5,937 | 4,909 | 0 | 0 |
| The other nine together | 53,052 | 38,695 | 7,354 | 0 | 0 |

The venue as a whole had worked the backlog off in about 2 s. Gateway 4's machine lost 30% of its time to the host just then, and its replica fell 368,000
records behind, where no other fell more than 119,000. After the power loss it was last again. The five late outcomes that the report names were sequenced
1.45 s after the quorum was back, so they were in time until they waited for a replica. We think that it was this one, but the report does not name a session's gateway.
Nobody waits for a slow gateway just after an outage, and it does not send its clients away that soon. We changed nothing.

**Overload did not collapse the venue.** We expected these machines to carry about 450,000 a second, and offered twice that. They answered 718,000, so we
ran again with 1,400,000. They answered 708,000: more load no longer means fewer answers. A third of the requests were shed then, and a rejection
is somewhat cheaper than an order. The slowest gateway stayed within about half a million records, except once, after the overload, when the stream ran at 1.2 million a second. It fell
1.5 million behind, and sent its clients away. The snapshotters served no read of the archive in the first run, and 7,268 in the second.

**Quiet sessions at twice the capacity.** Their median wait was 226 ms, but their p99 was 3.5 s and their worst 28 s. Clients left a silent gateway 15,874 times,
against 492 at 900,000, and gateways timed out 861 connections. The generator was at most 0.6 s late, so we first blamed the venue: a lost resume, or a
session starved in line. Reading the gateway, the client and the links showed neither. While one gateway is waited for, the others do hold nearly everybody
(31,000 to 36,000 sessions, for half a second), but a held session gets heartbeats and is never timed out.

**The machines' network was saturated.** We ran `6f7dfbe` on fresh machines in the same layout, offered 1,400,000 for 20 s, and read the kernels' counters each second and
every socket's state every two. It answered 554,000 a second, and failed for late outcomes only. Quiet sessions waited 274 ms at the median, 1.9 s at p99 and 4.5 s at worst,
and clients left a silent gateway 4,010 times.

| In those 20 s | Ten gateways' machines | Twelve of the load's |
|---|---|---|
| Packets dropped on their way into the tunnel | 40,633 of 11.9 million | 0 of 14.8 million |
| Segments sent again | 253,342 | 181,163 |
| Of those, reported by the peer as duplicates | 212,425 | 169,276 |
| Retransmission timeouts | 33,300 | 27,577 |
| Most sockets backing off at once, where there were none at 100,000 a second | 1,621 | 1,755 |
| Most doublings of the 0.2 s timeout | 4, to over 3 s | 4, to over 3 s |
| Drops from a socket's queue or backlog or the kernel's input queue; memory pressure | None | None |
| Receive queues compacted; windows closed | 39,820; 224 | 0; 0 |

No gateway's tunnel sent more than about 80,000 packets a second, though its machine was half idle. We had guessed at loss, but **most of it was delay**: nine in ten
segments that were sent again had already arrived. The two gateways with most sockets backing off, 1,518 and 1,167, had 2,486 of the 3,111 connections that were replaced by a newer login.
Scouts add to it: the load opened 86,066 connections, and 33,687 were reset before the gateway had seen their handshake end.

**The 28 s did not recur, so its cause is inferred.** This run timed out no connection, as a lost resume would have. In the earlier one the timeouts began 11 s into the
overload, too soon for 15 s of silence, so at least the first were connections on which no login came within 5 s. Those are never paused. Clients heard
of only 295 for want of a heartbeat. All ten gateways had their share, which points to the senders: two of the load's machines lost 15 and 20% of their time to the host then, and this time none lost
more than 9%. Seven timeouts in a row make 25 to 28 s (reasoned). We did not match waits to sockets in either run. Nor do we know why one gateway's
stream slowed to 11 MB/s or less for 2 s in this run, on an idle machine, as it sent its 7,695 clients away.

**Not fixed: a client that hears its gateway, but is not heard.** The gateway thinks that it owes nothing, and sends a heartbeat each second. The client scouts for the last 300 ms
of each, and moves if another gateway is prompt. If none is, it never reaches the 1.4 s of silence after which it would take any, and stays until TCP
recovers or the gateway times it out at 15 s. We saw such sockets: 0.7 s since they had received, with requests waiting behind a timeout of 3.9 s.

| Option (all reasoned) | |
|---|---|
| Count the time without an outcome, not the silence | Every held session would move, which is the login storm of 063 |
| Disbelieve a heartbeat that ends an overdue silence | Small, and a new connection forgets its back-off. But it adds logins on the same bad path, just when no gateway has room. It needs a run like this one to judge |
| **Leave it** | Chosen. It takes a bad path and a venue with no prompt gateway, when 2 s is missed anyway, and it costs only time |

**What this does not show.** The collapse of 096 had twice the sessions, five times the orders, 48 replicas and two minutes. We did not run the older build on these
machines, so we cannot say how much is owed to the change and how much to the smaller venue.
