# 533: Where TLS's time went

## Problem

`failover.toml` with TLS took 1.39 times the processor time, and failed ([343](343-tls-and-standbys.md)).

## What a profile showed

| Cost | Size | Change |
|---|---|---|
| The load's eight threads were full, and fell 8 s behind. The run was longer by that, and so were the venue's fixed costs | Most of the 1.39 | [It batches when it is behind](532-the-floor-of-a-request.md) |
| Handshakes. There is room for half of the standbys, so they displaced each other as fast as they could | 1.4 processors, and 0.14 afterwards | A thread opens at most 100 a second, and none for a second after one was crowded out |
| Sessions whose handshakes waited for 700 ms opened scouts, which are more handshakes | Seen in the rig on starved processors. Not timed | A handshake is not silent while the same server finishes the thread's earlier ones |
| Each step of a handshake made 64 kB of garbage | About a tenth of a step. Not timed afterwards | It borrows direct memory |
| The load rehearsed without TLS | Not timed | It rehearses with it |
| Records | 21% of a desk and of the load, of which 16 points are inside BoringSSL | None |

## The runs

Each is one run on a 32-processor Zen 3 machine. The first two have the traffic of `failover.toml` for 32 s, kill one front end, and are profiled. The others have all but the last change.

| Code | Run | Result | µs a request | Worst wait, ms | The host withheld, s |
|---|---|---|---|---|---|
| Before | Short, with TLS | **Failed**: 892 late outcomes | 75.0 | 8,912 | 17 |
| Before | Short, without | Passed | 57.9 | 1,335 | 51 |
| After | `failover.toml`, with TLS | **Failed**: 82,920 late outcomes | 57.4 | 10,944 in the warm-up, and then 2,228 | 238 |
| After | The same at 45% of its length, without | Passed | 54.0 | 819 | 50 |

So TLS now takes 1.06 times the processor time, though the longer run spreads its compiling further. The desks alone take 1.13 times. **It still fails.** Nearly all late outcomes were in the first ten seconds, and the rest when the front end was killed.
Five processors were idle, but the load's threads were 92% busy and the desks 82%. The eight desks that survive the kill have 7.5 processors of work before any handshake.
[622](622-a-failover-under-tls.md) gives them more threads.

## Wrong guess

That records were the cost. In the rig, whose 4,000 sessions fit a cache, they add only about 2 µs to a request at each end.
