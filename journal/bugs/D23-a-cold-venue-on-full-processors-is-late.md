# D23: A venue that starts cold on too few processors is late, with a fault or without

Status: open.

Found by: running again the reproductions of P2 and P6.

## How it showed

The reproductions of P2 and P6 each failed once after their fixes, on processors that were shared with builds, and then passed. Their logs were not kept. So both were run again, on six shared processors and then on three, of which the venue's 19 nodes had two.

| Scene | Processors | Worst wait before the fault | Worst wait after it | Late outcomes, before and after |
|---|---|---|---|---|
| P2 | 6 | 0.3 s | 0.9 s | 0 and 0 |
| P2 | 3 | 2.7 s | 4.2 s | 28 and 3,132 |
| P6 | 6 | 0.4 s | 0.2 s | 0 and 0 |
| P6 | 3 | 5.9 s | 1.5 s | 1,389 and 0 |

## Cause

Both scenes turn the warm-up off and start 2,000 requests a second from clients that keep no window. Until its code is compiled, a starved venue does less than that, and a backlog grows that nothing bounds (P5).

In P6's scene that is all. The waits fell steadily from the start, and the cut did not show in them.

In P2's the lead did move, at the first attempt, but 2.0 s after the act began, where it took 0.85 s on six processors. The handover alone outlasted its limit of a second. The successor had never led, and then met two seconds of backlog with cold code. That is a failover at the start of an overload (O7).

That the two earlier failures had these causes is inferred from their figures, which are alike but smaller.

## Fix

None here. Neither fix has been found at fault, and the backlog is O7's to bound. The mend of [P22](P22-late-at-the-start-of-a-flood.md) bounds it for clients that keep windows, but not on processors that are starved: there the library's sessions still waited 2.6 s without a fault. Nothing bounds a handover on processors that are that short.

Desks have since learnt [to believe replicas that report a jam](../1261-a-window-from-measured-queues.md#a-starved-venue). In simulated time that keeps clients with windows within 2 s at three times such a venue's capacity (`StarvedVenueTest`). It has not been shown on real processes.

## Test

`BoundedWaitTest.evenThatOfClientsWhoKeepNoWindow` shows such a backlog in simulated time, and is expected to fail. These runs were made before the last fixes of O7. The slow handover has no test of its own. A review found no way to one that fails every time: the simulation has no Ratis, and real sequencers are slow in this way only while they are starved.

## Cost

None.

## Still open

A venue that takes load with no warm-up on far too few processors is late until its code is compiled, and a handover of the lead can then take 2 s by itself. Nothing is lost (`BoundedWaitTest.evenThatOfClientsWhoKeepNoWindow`).
