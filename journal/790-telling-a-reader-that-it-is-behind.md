# 790: Telling a reader that it is behind

## Problem

Readers were up to 10 s behind in a crash, and were told nothing ([X39](bugs/X39-feeds-fall-behind-in-a-crash.md)). The runs that were kept blame one front end's host ([651](651-why-the-feeds-fell-behind.md)), or cannot say who was late.
So we made each hop late in turn, and found that every one of them could be late in silence.

| The late hop | What happened before |
|---|---|
| Relays or replicas | The front end knew, but spoke only after 12 s, because the same verdict sent clients away |
| A reader's own place in the front end: a replay, or a thread with too little time | Nothing measured it |
| Sockets, the link, or the reader's program | Nothing measured it, and heartbeats kept coming |
| The answer to a query | Its age was checked before it was asked, and not afterwards |

## Options for market data

| Option | Result |
|---|---|
| Only notices from the front end | They wait behind the data, so they cannot cover the last hop. They are kept for readers that measure nothing |
| The reader compares venue time with its wall clock | One wrong clock makes it wrong, and a quiet book has no times |
| A probe whose answer comes behind the data, as the web server had | It misses what waits in the front end, and two hops of 1.9 s each would pass |
| **The reader names its own clock once a second, and is told by that clock how far it has been sent** | Chosen. It covers the sum of all hops, and needs no change of the schema. Old front ends ignore the packet, and old readers are sent none |

A stamp goes out only with other bytes, so it costs no system call. The reader's packet replaces its heartbeat. The estimate errs on the early side, by about 0.1 s on a busy venue and up to 0.45 s on an idle one.

A reader's own backlog is reported as `unavailable` with a pace of an hour. A new code would have left the released library silent, and a short pace would have had it move from one front end to the next while it caught up.

## Options for drop copy

Every FIX message takes its number from the firm's stream, so no warning can overtake a late report, and an engine logs out on a message with no number. A mark on late reports would come only with them.
That leaves the end of the session as the one way to tell a stock engine. It costs the firm its late reports until a front end has caught up. So a firm may choose to measure instead, with TestRequests, whose answers are sequenced. The library does.

A session must not end wrongly, so this uses a lag that errs on the short side, and only while the front end hears a leader. The long estimate is seconds too long just after an outage.

## On real processes

[The experiment](../experiments/late-readers/run) pauses nodes of the example venue for 6 s, or slows the readers' links until they are 4.8 s behind. These are the seconds of lag at which each reader was first told, by a notice or a disconnection.
There was one run of each build, on a machine with far more load than processors.

| Fault | Java subscriber, 0.4.0 | Now | Plain FIX engine, 0.4.0 | Now | WebSocket, 0.4.0 | Now |
|---|---|---|---|---|---|---|
| Relays paused | 1.49 | 1.49 | Never | 1.97 | 3.50 | 2.00 |
| Replicas paused | 0.78 | 0.79 | Never | 1.93 | 2.81 | 1.95 |
| Front ends paused | 4.86 | 1.89 | Never | Never | Never | 1.80 |
| The reader's link slowed | Never | 1.70 | Never | Never | Not tried | Not tried |

The Java client for drop copy was told within 1.3 s in every case of both builds. A stream that keeps coming ever later inside the venue was tried only in simulation.
