# 1830: The peak by the web and FIX on one machine

## The problem

`web.toml --tls` had failed six runs of six on a machine of 32 processors that also makes the load. In each, the load was late too, so nobody knew whose the waits were.

## Where the processors went

These are single runs of [its traffic in steps](../experiments/web-peak) at d617d6c8e, on a virtual Zen 3 machine of 32 processors that ran nothing else. They were stopped before the check. In the second, each web server had four threads in place of eight, and each front end for FIX three in place of one.

| At 300,000 offered a second | As it was | With those threads |
|---|---|---|
| Executed a second | 188,000 | 182,000 |
| The load | 6.0 | 6.2 |
| Web servers: requests | 5.9, or 79 µs each | 4.9, or 65 µs |
| Web servers: following the books | 1.3 | 1.3 |
| Web servers: collectors and compilers | 0.8 | 0.8 |
| Desks | 3.7 | 3.7 |
| FIX and drop copy | 1.0, on two full threads | 1.6 |
| Five deciding threads | 2.2 | 2.3 |
| All else | 6.1 | 5.4 |
| Idle, and withheld | 4.1 and 0.3 | 4.7 and 0.3 |
| Worst wait in s: WebSocket, REST, FIX | 7.6, 8.2, 18.2 | 6.4, 8.6, 4.7 |
| The most that the load was late, in s | 4.8 | 2.9 |

**The machine was full at about 150,000 a second.** From there on no thread got more than half a processor, although four or five were idle. A deciding thread ran for 0.45 of the time and waited for as long, and at 2.5 µs a record it needs 0.75.
By that table the whole rate would take about 31 processors, where 27 can be had. So on this machine the workload is an overload whatever we trim, and it can pass only by shedding in time.

**The load was late** because each of its seven threads for the web and FIX needed that half of a processor. The same traffic now has fourteen, and the servers get a thread for each 4,500 requests a second. [1831](1831-fix-and-the-web-in-an-overload.md) has what made FIX and REST later than the venue.

## What a web order costs

In a profile at 200,000 a second, system calls had 30% of a server's threads and BoringSSL 8%. The next was 4%, for the stack traces that futures took when they wrapped a refusal. Nothing else had over 1%.

| Change | What it had in a profile |
|---|---|
| A refusal is a `CompletionException` without a stack trace | 2 to 4% |
| Answers are written without a search for serializers, and duplicate names are found by the map | About 2% |
| No patterns or streams for the usual fields, and no map from keys to sessions | About 3% |
| A busy key's answers share a write, and clients' sockets count towards [the pace of a crowd](341-what-a-desk-can-save.md) | Not known |

They were timed only together, with the old and the new server side by side in one venue on five crowded processors. In four spans of 10 to 15 s, **the new one took 0.93, 0.82, 0.87 and 0.96 of the old one's time,** or 60 to 70 µs an order at 5,000 a second. Two earlier runs were void or unclear: in one, sessions had given up, and the other gave 1.06 and 0.76.
**The goal of 35 µs is missed.** The load does little but the same system calls and records, and takes about 30 itself. We did not time the listener that each write has had since LM1. All listeners together had about 1% of a profile.

| Other change | Result, side by side in one run |
|---|---|
| The books keep only levels, in a hash map beside the tree | 0.65 to 0.75 of that thread's time, on thin books |
| The compilers have the options of a front end | They ran for under half as long, and an order cost the same |

We did not make a FIX order cheaper. Its profile is as flat, with 31% in system calls and 10% in BoringSSL.

## What was not kept

Each is one run side by side.

| Variant | The threads' time | Why not |
|---|---|---|
| G1 with huge pages | 0.86 | Its collector took the rest, and it paused for 400 ms on those crowded processors |
| Generational Shenandoah with huge pages | 0.91 | It needs Java 25, and its own threads took some of that back |
| Huge pages for `malloc`, and so for BoringSSL; for compiled code | 0.96; 0.99 | Within the noise |
| A soft limit of 1 GB for the heap | 0.85 to 0.98 while the other's heap grew to 3.3 GB | The gain should end with the growth, and 60,000 connections need more than that |

Two changes to the core were timed in turns on a tape of web orders, in three runs. `tags.patch` gave 0.985, 0.956 and 0.993, a roomier index 0.977, 0.942 and 0.972, and both 0.935, 0.927 and 0.953. A third of this workload's requests have tags, so that is about 3% of its deciding threads.
The index would outgrow the 384 bytes that the rules allow for a page of tags. The other patch stops keeping a count that a rule still reads for old orders, so a mistake in it would divide replicas. Without that part it gave 1.014, 0.971 and 0.976, which is no clear gain.

## The whole workload afterwards

**It still fails.** These are whole checked runs, in turns, on such a Zen 3 machine. There was no time for a third of 0.6.0. Waits are in seconds, and are those of the measured phase unless the row says otherwise.

| | 0.6.0 | 79d32fda3 | 0.6.0 | 79d32fda3 | 79d32fda3 |
|---|---|---|---|---|---|
| Thousands executed a second | Void, since most sessions had gone | 225 | 226 | 242 | 193 |
| Worst wait, in any phase | 14.4 | 2.3 | 59.5 | 3.6 | 3.0 |
| Worst wait: WebSocket, REST, FIX | 0.8, 0.5, 3.2 | 2.0, 1.8, 1.3 | 11.6, 12.1, 59.5 | 1.8, 1.7, 1.2 | 2.7, 2.7, 1.7 |
| The most that the load was late | 0.3 | 0.2 | 10.2 | 0.2 | 0.2 |
| Late answers | 384,415 | 123 | 660,571 | 6,396 | 12,731 |
| Sessions that gave up | 42,046 | 0 | 601 | **2,994** | 0 |
| Sessions with a wrong answer | 0 | 0 | 0 | **51** | 0 |
| Processor-seconds that the host withheld | 8 | 13 | 38 | 13 | 89 |

**The wrong answers of the fourth run are not explained, and its files were not kept.** We have only the counts. It had 92,434 requests unanswered, which is three seconds of FIX, and nearly as many sessions gave up as FIX has. So those probably ended together just before the run did.
We do not know whether the venue, the check or the load was wrong, or which interface the 51 used. One guess is that the venue's room for tags ran out, since the load gives up at the BusinessMessageReject that FIX then sends. The next step is to repeat the run with `--keep`.

The venue executes no more than before. The web servers' threads took 5.7 processors, or 76 µs an order, against 6.0 for 0.6.0. Following the books took 0.7 against 1.6, and FIX and drop copy took 1.7 on eight threads against 1.1 on two.
The load's threads now have room. The web servers' busiest run or wait for nine tenths of the time, a deciding thread gets 0.55 of a processor, and four are still idle. The late answers that were printed were all by WebSocket, and the longest waits came in the first 20 s at the full rate.
