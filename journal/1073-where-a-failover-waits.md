# 1073: Where a failover waits

Nothing was changed. This entry has the measurements, and what they rule out.

## Method

These are three checked runs of `failover.toml`'s load, with 300,000 requests a second from 60,000 sessions, [with marks](../experiments/path-steps) in the desks and the client library. Each froze the leader twice and then killed a front end.
The machine had 32 virtual AMD EPYC processors, and the host withheld 0.9, 4.0 and 28.5 s. The sequencers still ran on Ratis. One order in eight was timed, and times are in ms from the first slow order.

## A frozen leader

[611](611-what-is-left-of-the-short-waits.md) guessed that some desk's window had filled, so that fair turns kept its busiest sessions waiting. **The marks do not bear that out.** They were taken every 5 ms, and in none of the six faults did they show a session that waited for a turn.

| Waits that ended, in ms after the fault | 200 to 300 | To 400 | To 500 | To 600 | To 700 |
|---|---|---|---|---|---|
| First run | 270, 268 | 301, 291 | 355, 375 | 252, 346 | 88, 194 |
| Second run | 275, 269 | 333, 289 | 393, 272 | 295, 71 | 22, 18 |
| Third run | 278, 265 | 300, 291 | 335, 307 | 424, 176 | 60, 65 |

So the worst wait was 289 to 424 ms, of which 20 to 150 came after the first outcomes. The backlog takes 300 to 400 ms to go, and some of its oldest orders are answered late in that time.
On the desks' stepped venue, a silence of 240 ms gave 350 where strict order would give 240. That venue sequences one desk's backlog after another's, so unequal service of the desks is enough to explain such figures.

The next marks belong on the leader's intake, for each desk, and on the time from a desk's reading of a response to its write. The first would show whether the busiest desk is held back by its equal share of bytes (`ingress/Window`).

## A killed front end

It had 12,120 sessions, and the worst waits were 653, 747 and 743 ms. Each cell has the median and p99 over the sessions, in each run.

| The step is reached | First run | Second run | Third run |
|---|---|---|---|
| The client learns that its connection is gone | 176, 318 | 178, 327 | 185, 372 |
| It dials another front end | 187, 351 | 191, 344 | 195, 405 |
| A desk has its login | 265, 457 | 246, 407 | 243, 493 |
| A replica has checked the password | 292, 487 | 303, 509 | 284, 521 |
| The login is sequenced | 316, 518 | 335, 554 | 331, 565 |
| The client has caught up, and resends | 373, 618 | 387, 660 | 381, 677 |

**The goal of 300 ms is spent before the last clients know of the death.** The first learn after 55 to 80 ms, and the rest at about 20 µs a session. That is probably the kernel, which closes a dead process's sockets one by one, though the load's own threads are busy too.
The login then takes another 300 ms, spread evenly over its steps, and no timer or limit stands out.

So no change to the desks alone can meet the goal with a connection for each session. Sessions that [share a connection](../docs/shared-connections.md) all learn at once, and need one new connection. That has not been timed with this fault.
