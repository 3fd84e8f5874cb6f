# 098: The backlog of an outage goes in the order that it was sent

**Problem.** After an outage every waiting request is due within 2 s. Journal 092 concluded that no order of service could help. But if new requests
may pass the backlog, the last of it waits for backlog ÷ (capacity − rate), and if they may not, for backlog ÷ capacity. At peak that is nearly a factor of two.

**Measured** on one machine at 300,000 a second, with two sequencers frozen for 4 s ([outage.toml](../experiments/overload/outage.toml)). One run each, and the
machine's speed varied between them. All three failed.

| Order | Late outcomes | Worst wait, outage included |
|---|---|---|
| Quietest first, as under overload | 19,999 | 7.2 s |
| Half of the room to the loudest, half to the longest in line | 29,867 | 6.5 s |
| **Oldest request first, and nobody passes** | 5,273 | 5.4 s |

We expected the second to do it, since the loudest were the late ones. It only changed who came last.

**How.** A gateway cannot see when an unread request was made, but an order's deadline says when the last one read was. For five seconds after an outage the line
is sorted by that, a turn ends at the first order made 300 ms later, and every session that sends must queue. A client that lies about its deadlines gains a
place in that line and nothing else; one that sets none takes turns with the rest. `ConvoyTest` has the case, which fails in the old order.

**Limit.** Four seconds at peak are still too much for one machine, and one slow gateway still makes its own clients late (099).
