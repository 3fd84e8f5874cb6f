# 521: Readers that fall behind

## Problem

On separate machines drop copy fell 16 s behind a crash and stayed there, with its threads a third busy ([480](480-the-target-on-separate-machines.md)). Once that was mended, market data fell 50 s behind in the same workload.
Opening 500,000 positions took 74 to 91 s.

## Causes

The kernel has no `netem`, so `CatchingUpTest` delays each read of history by 30 ms of scripted time, which is what the archive's 30 to 60 answers a second implied. Each figure is of one run.

| Cause | Before | After |
|---|---|---|
| A cursor asked for one replay, sent it, and only then asked for the next. The archive ended an answer at 256 KB | 43,000 reports a second, where a firm gets 80,000 | 259,000 with reading ahead, and 510,000 with answers of up to 1 MB too. Long answers alone gave 147,000 |
| A connection had four replays at a time, and a subscriber needs one for each book | 4.0 s for 500 books | 0.53 s |
| A subscription was sent 512 messages in a cycle, and a firm 128 KB, however long the cycle was | With cycles of 10 ms, a book of 200,000 messages a second was 132,000 behind after a second | Under 10,000 |
| Every question that took 20 ms was put to the second replica too | Each long replay was read twice, as was each login in a rush | Once |
| All logins went to the foremost gateway and from there to one archive, 32 at a time and a packet each | One thread searched for nearly all 716,000 | Both replicas and both archives share a rush, 512 at a time |

**The third is how readers fell behind at all.** A cycle takes in up to 512 KB from each replica, so a thread with long cycles took in more than it was allowed to send. We mended that for bytes first and missed the count of messages, which cost a run on 50 machines.
There, the thread spent about a third of its time on 17,000 conflated writes a second, and its replays made its cycles longer still. A front end that has a machine to itself now runs two such threads.

## Options

| | |
|---|---|
| The archive pushes a stream under credits | A new protocol on two links, beside the old one for as long as 0.3.0 may be there |
| Front ends read the archive themselves | It saves a hop, but the replica is what checks a firm's password |
| More memory for recent output | It only moves the cliff |
| **Several ordinary replays at once** | Chosen. It works against 0.3.0, and any one of them can go to the other replica |

A thread has up to 32,768 messages on their way, so at 30 ms the limit is a million a second. Writing FIX has about the same limit.

## On real clusters

[catch-up](../experiments/catch-up) reads two million messages from the archive, over loopback on 32 quiet processors. These are three rounds on one cluster of each build.

| | 1feb3446 | With all of the above |
|---|---|---|
| A firm, in reports a second | 302,000, 341,000, 377,000 | 789,000, 780,000, 732,000 |
| A subscriber, in messages a second | 0.84, 1.18, 1.16 million | 2.9, 3.5, 3.2 million |
| 8,000 sessions that log in at one front end and ask for their first response | 1,569, 912, 1,011 ms | 994, 531, 647 ms |

In one run of `target.toml` on separate machines, opening the positions took 32 s, and no reader needed the archive during the fall. That run had more machines, and others' changes too.
But p99 was still 255 ms for market data and 1,376 ms for drop copy, where the mark is 25. Each thread for subscribers was 55 to 75% busy, three fifths of that in taking in the whole feed, which each does for itself.

## The hole between memory and the archive

After that run's zone was cut off, the archive was asked 12,000 times a second for 37 s, and some sessions waited 40 s. The one snapshotter that was left was 5 s behind, and a gateway's 128 MB held about 0.8 s.
What lay between could be had nowhere, and a session that keeps being filled never crosses such a hole. We inferred this from those figures, and did not reproduce it.

| Option | |
|---|---|
| A desk keeps live responses for a session that is behind | The session would still wait for the snapshotter |
| A gateway keeps each session's last responses apart | It costs every response a second copy |
| **A larger ring where the heap is large** | Chosen. The target's holds 6 s, so a move needs no archive. It costs up to 2.7 GB more on a witness, and page faults while it first fills |

The hole is still there for a client that is away for longer while every snapshotter is behind. [guarantees.md](../docs/guarantees.md) says so.

## Wrong guesses

- That 32 turns for a connection were harmless. A test showed 32 greedy connections making an honest one wait behind a thousand replays, so connections now take turns, and not replays.
- That searching was cheap. A profile on one machine, with a small archive, put it at 1% of the opening. On separate machines it took about 180 µs a read. Each step of its bisection also walked on to the archive's end, which it no longer does; that gain was not measured by itself.
