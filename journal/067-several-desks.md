# 067: Several desks in a gateway, and fewer gateways

**Problem.** At peak, six processors stood idle while each gateway's one socket thread was 78% busy. A block of responses takes that thread
some milliseconds to write, and no request is read meanwhile. More gateways had made things worse (006), because each brings a core.

**Options.**

| | For | Against |
|---|---|---|
| Processes that hold only sockets, before two gateway replicas (006's plan) | Four cores fewer | A new role to roll, drain and fail over, and another hop. As the core got cheaper the prize fell from 2.9 processors to under 2. Not built |
| A thread that only writes | Invisible to the gateway's logic | Every socket would pass between two processors' caches for each order. Not built |
| **Several whole desks on one replica** | Half as many sockets in each cache. Gateways can be sized by open files alone | Desks must not disagree |

**Choice.** The last. Desks share the port, and the kernel deals connections out. They need not agree on anything, because they treat each
other as they do other gateways: a login at one ends the session at another through the sequence. What they do share is in `Reception`.
One thing there is not obvious: login tokens must come from one counter, or two desks could each take the same `LoggedIn` for their own.

**Measured** at 300,000 a second over 20 s, one run each, ten minutes apart and with nothing else changed on the order path.

| | p50, ms | p99, ms | Processors: desks, gateways' replicas | Idle |
|---|---|---|---|---|
| Six gateways of one desk | 9.8 | 71 | 4.7, 4.7 | 6.3 |
| Five gateways of two | 5.3 | 20 | 5.0, 3.5 | 8.0 |

Desks cost more in all, since they sleep and wake three times as often. Five is the fewest gateways whose open files can hold 60,000 sessions
when one has died.

**The price.** Each desk has its own pool of requests in flight and its own throttle on wrong passwords. `gateway_desks` defaults to 1,
because a second desk only costs an idle venue.
