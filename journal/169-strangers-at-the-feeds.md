# 169. Strangers at the ports for market data, queries and drop copy

**Problem.** Without any password, eight sockets that sent heartbeats put both risk replicas 8 s behind. 512 idle sockets filled a market data replica. Two wrong logins a second locked a chosen session out of
queries, because the table of failures had 16,384 places and anybody could work out a session that shared the victim's. With a password, logins and resumes had no limit.

The limits are listed in [docs/market-data.md](../docs/market-data.md#limits). These were the choices, and the alternatives were only reasoned about.

| Question | Chosen | Not chosen |
|---|---|---|
| Too many sockets that have not logged in | Close the oldest of the address that has the most, as on the other ports ([130](130-counting-from-the-accept.md)) | Refusing the newest lets idle sockets lock everybody out |
| Wrong passwords | An exact record of address and session, which the rate of logins bounds | No throttle at all would do for generated passwords, but operators can set weak ones. What remains is that somebody at your own address can delay your login |
| A flood after the login | Read it slowly | Dropping it is cheaper, but a client may rightly send thousands of queries without waiting |
| Questions that need the core | The replica gives them about a twentieth of its time, in turn | A rate for each connection, as before, let one account ask for 32,000 lists of instruments a second |

## Measured

[The experiment](../experiments/feed-attacks) attacks one front end of a local cluster for 6 s in each way, while honest clients of the same process time an order, the feed, a query and a login. Figures are the median and the worst, in ms.

ATTACKS

**The first runs found a defect in the links themselves.** Heartbeats after a login held up the feed for 374 ms. A paused link that was resumed for a moment read 128 kB more from its socket each time, before it had delivered what it
held. So any client that was read slowly could make its link keep memory without bound, on the port for orders too: a test got 136 MB in. The socket now stays paused until what was read has been delivered.

A client that had gone also left thousands of requests to be answered to nobody, and kept its account's places meanwhile. Such a connection is now closed at once.
