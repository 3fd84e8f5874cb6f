# 351: What the sequencers cost under load and when idle

## The problem

Sequencers and relays took 3.6 processors at 300,000 requests a second, on a machine where the whole venue and its load must fit in 32. No pause of theirs should last over about 10 ms.
An idle venue should take a quarter of a processor.

## Where the time goes

With [our own log](350-a-log-of-our-own-under-ratis.md), [the rig](../experiments/sequence-path) took this much at 600,000 a second and 874 entries a second. That is one profiled run on a busy machine.

| Thread | Processors | Most of it |
|---|---|---|
| The leader's `consensus` | 0.45 | Three fifths in the kernel: reading batches, sending entries and being woken |
| Two followers' `consensus` | 0.38 | A fifth in Ratis's check of an append and its parsing, and a third in the kernel |
| Three `raft-log` | 0.37 | The write, the fsync, and three sleeps for each |
| Three `stream` | 0.65 | Three fifths in numbering, which waits for each session's row |
| Two relays | 0.21 | The kernel |
| Five writers of stream files | 0.24 | |

**About 0.1 of a processor, or 4%, is still Ratis's.** On an order's way it is about 40 µs, in the follower's append.

## Spacing entries

The leader made an entry whenever its disk was free, and each wakes some thirty threads. [039](039-who-needs-the-next-processor.md) had made the interval a setting, which nobody set.
`EntryPace` now fits it to the bytes of the last 100 ms: none up to about 100,000 requests a second, 0.7 ms at 300,000 and 2 ms from 600,000. A new leader starts with none.

| At 600,000 a second in the rig, three pairs in turns | No interval | Fitted |
|---|---|---|
| Entries a second | 1,682, 1,796, 2,047 | 547, 550, 548 |
| Processors | 2.83, 2.72, 3.12 | 2.33, 2.55, 2.40 |
| p50 at a relay, in ms | 2.0, 1.9, 1.6 | 2.9, 3.0, 3.3 |
| p99 | 10.4, 9.3, 7.9 | 14.2, 10.5, 10.2 |
| The worst wait | 21, 18, 29 | 33, 21, 21 |

The machine's load average was 70 to 100, so the waits say little. Two more pairs are left out, because a full build beside them held every run under 430 entries a second or had just begun.

We expected more: two thirds fewer entries save a sixth, because most of the rest goes by the record or by the batch. One pair of whole runs at 350,000 a second, on a noisy host, showed no difference in the sequencers.
What it saves in replicas and front ends was not measured. The price is 1 to 1.7 ms at the median, under a load whose goal is a p99 of 25.

## Pauses

We went through what can hold up a block, by reading.

| | Now |
|---|---|
| A checkpoint copies 4 MB of tables on the `stream` thread, at the same entry on every member | Each member has a period of its own, and a relay needs only two of three |
| It was written in one burst, behind which every fsync waits | In bursts of 256 KB |
| Starting a Raft segment | Two renames and two fsyncs of directories, at each member's own time. It used to create and fill a file first |
| Compacting the log ran on the log's thread | It runs in the background |
| The collector | The heap holds 8 MB of entries, and not three segments. ZGC's workers fell from 0.10 of a processor to 0.04 |

None of these was measured by itself. In one run of the rig on a calm machine of 32 processors, at 600,000 a second for 15 s, p50 was 2.4 ms, p99 3.9 and **the worst wait 8.0**. Sequencers and relays took 2.15 processors.

## At 40,000 a second

On that machine the whole venue's p50 was 2.29 ms, in one run with Y at 0.66 ms. That is 3.5 Y, where [247](247-no-timers-on-the-order-path.md) had 3.7 on another host, so **the goal of 2.5 Y is still missed.**
247 put 0.7 ms down to Ratis's log and our hand-offs around it. The log's own part of that was small: three logs on one disk still take turns, and an order still meets as many sleeping threads. Spinning, which now includes the log's thread, and Aeron's echo were not run again.

## Idle

An idle `./meridian up` took 1.05 processors 40 s after its start, of which the sequencers took 0.46 and their consensus threads 0.18. Those woke every 5 ms, and surveyed each other every 25.
They now sleep until something is due, and a healthy, idle group surveys every 75 ms.

**That gained almost nothing.** Their wake-ups fell from 1,170 a second to 700, but their time only to 0.16, and the whole venue took 1.07, in one run each. What they do so seldom runs in cold code, so each wake-up takes over 200 µs.
The goal is missed by a factor of four.

An idle venue makes about 33 blocks a second, of ticks, prices and signs of life, and each wakes about 35 threads. The leader could hold signs of life for the next tick, which would leave 13.
We did not build that: replicas measure their delay, and their bearing on venue time, by the round trip of those very messages.

## Not built

| | Gain, reasoned |
|---|---|
| Tell submitters of commits every 10 ms, and not every 2, once their windows are open | 0.1 of a processor at the leader, and as much at the desks |
| Have the leader ignore batches while it waits out the interval | 0.1 |
| A cheaper hash of the session table | Under 0.1 |
| `O_DSYNC` in place of `fdatasync` | 50 µs of an order's wait. The trace of promise 1 would have to learn of it |
| Number and send on the log's thread | One hand-off, about 60 µs. A slow reader would then hold up the disk |
