# 791: A late role's output waits, and the core does not

## Problem

Promise 76 lets a role hold its core for 50 ms, and promise 40 says that a stall disconnects nobody. With a full ring the core had to break one or the other ([K31](bugs/K31-a-late-role-overfills-its-ring.md)).

## Options

| Option | Result |
|---|---|
| Wait for 50 ms, or for 250 ms | Both were tried earlier. The first closed roles in bursts, and the second broke promise 76 and still closed them |
| Wait without limit, and let the venue shed | Every order would wait for a feed. Not built |
| A larger ring | It is always resident, since a ring is written all the way round |
| **An overflow that has memory only while it is used** | Chosen |

We had rejected memory because it only moves the limit. But it need only be moved to 2 s, after which the role counts as stuck and its front ends have left it.
The default ring holds about half a second of a crash at 600,000 requests a second, so the overflow is four times the ring. It is one `malloc`, whose pages are touched as they are filled, and it is freed when it is empty.

The replica's thread moves entries from the overflow to the ring, so the role's side of the ring is unchanged. The role is told through which record the ring is whole.

## Traders

A role that loses nothing could still cost traders their connections. If both of a desk's replicas stall for 0.8 s, the desk goes over to a third, and that gap was never bridged ([760](760-bridging-a-gap.md)).
A gateway replica now keeps the former holder for each of its last 131,072 logins, in 3.4 MB, so it can route old responses again exactly as it did at the time.
Routing by the present holder would leave a hole for a session that has since moved, in which a desk would miss outcomes.
