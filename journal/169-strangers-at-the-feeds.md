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

| Attack | Order | Feed | Query | Login |
|---|---|---|---|---|
| None, on a cold front end | 3.9, 14 | 3.7, 82 | 1.4, 5 | 2.5, 42 |
| Idle sockets | 4.2, 12 | 4.1, 36 | 1.5, 28 | 2.5, 135 |
| Heartbeats before a login | 4.4, 25 | 4.8, 24 | 2.1, 24 | 2.9, 11 |
| Wrong passwords | 4.3, 23 | 4.3, 22 | 1.5, 25 | 2.0, 43 |
| Logins with a right password | 4.8, 22 | 4.4, 19 | 1.0, 12 | 1.7, 35 |
| Heartbeats after a login | 5.3, 26 | 4.7, 25 | 1.1, 34 | 1.8, 8 |
| Resumes | 4.9, 16 | 5.0, 112 | 0.9, 6 | 2.9, 109 |
| The whole history, over and over | 4.6, 16 | 5.3, 23 | 0.9, 7 | 6.3, 23 |
| Snapshots | 3.9, 12 | 3.8, 24 | 0.9, 6 | 2.8, 18 |
| Lists of instruments | 3.7, 16 | 3.3, 15 | 23.5, 33 | 1.4, 7 |

That is the last run, without TLS, on a machine with a load average of about 60. The worst before it, at 120 and before replays reused their memory, had an order wait 221 ms and the feed 1.5 s.

**One account's replays could disconnect everybody.** Their rate was limited, but not how much was on its way. 32 connections asked for 45 MB at once, both replicas closed their links for having too much queued, and the front end had a gap in its output. At most
32,768 messages are now asked for at a time. Short replays were dear too, since a replica searches for the first message: they held the feed's median at 107 ms until each was counted as 2,048 messages.

**The first runs found a defect in the links themselves.** Heartbeats after a login held up the feed for 374 ms. A paused link that was resumed for a moment read 128 kB more from its socket each time, before it had delivered what it
held. So any client that was read slowly could make its link keep memory without bound, on the port for orders too: a test got 136 MB in. The socket now stays paused until what was read has been delivered.

A client that had gone also left thousands of requests to be answered to nobody, and kept its account's places meanwhile. Such a connection is now closed at once.
