# 099: Outages and overload on separate machines, again

**Problem.** Gateways now take an outage's backlog in the order that it was sent, and under overload wait for the slowest of them. Both changes answer
failures on separate machines (094, 096), so we went back there with `1c433f6`. We made five runs, all with the checker.
[docs/faults.md](../docs/faults.md) has their figures.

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

**Not fixed: quiet sessions at twice the capacity.** Their median wait was 226 ms, but their p99 was 3.5 s and their worst 28 s. The generator was at most 0.6 s late, so the
wait is the venue's. We did not find the cause. Two things to look at:

- Clients left a silent gateway 15,874 times, against 492 at 900,000. Gateways closed 11,000 connections because the session had logged in again, and all ten had their share,
  so it was not one slow machine. They also timed out 861 connections.
- While a gateway is waited for, the others hold nearly everybody. We saw 31,000 to 36,000 sessions held at such moments, and the stream at a quarter of its rate for half a second.

**What this does not show.** The collapse of 096 had twice the sessions, five times the orders, 48 replicas and two minutes. We did not run the older build on these
machines, so we cannot say how much is owed to the change and how much to the smaller venue.
