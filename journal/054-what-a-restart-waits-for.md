# 054: What a restart waits for, and why sequencers have no archive of their classes

**Problem.** After a power loss the venue is down until a majority of sequencers has started and replayed, and all that gathers meanwhile must be
worked off in two seconds (094).

One sequencer was killed at 300,000 a second and started a second later, on three processors that it shared with the other two and the relays.
Times are ms from the start of its process, over six restarts before.

| | Before |
|---|---|
| The JVM and the command line are done | 500 to 580 |
| The cluster file is read | 730 to 820 |
| Sockets, the stream and the checkpoint are open | 1,110 to 1,280 |
| `LogRepair` has scanned the Raft log | 1,450 to 1,650 |
| Ratis has read it again: the member can vote | 2,160 to 2,440 |
| It has replayed its log | 2,820 to 4,090 |

The first three rows do almost nothing but load classes. Journal 033 declined an archive of classes for all nodes, since it does nothing for compiled
code. But a sequencer's start is an outage, and its rehearsal (053) is a ready-made training run. In that run alone, on four processors, a group had its first leader after:

| | ms, two runs |
|---|---|
| No archive | 1,942; the other was not recorded |
| A dynamic archive of classes | 1,393; 1,348. The JVM logs errors at each start, because its own archive was made without our `--add-opens` |
| **Java 25's ahead-of-time cache** | 1,587; 1,430 |
| That cache with Shenandoah, which unlike ZGC can load archived objects | 1,053; 945. Not every JDK has it (053) |

The cache suits one JDK and one set of files, so we made it on the machine, with a new command. Making it in every build would cost 10 s each time.
We damaged one and cut one short, and the JVM said so and started without it. But 25.0.3 took a cache from *another build* without a word. So the launcher
passed it only if no jar has changed since it was written.

`LogRepair` now reads all segments through one buffer instead of a new array for each, and cuts the zeros from a segment that was closed early.

**At peak it saves about half a second.** Two runs of one build, one after the other, with three restarts each:

| | Can vote | Has caught up, by the benchmark | Worst second's p99 as the venue starts |
|---|---|---|---|
| No archive, not even the JDK's | 2,550; 2,240; 3,400 | 5,420; 3,650; 4,680 | 18 |
| The cache | 2,000; 2,040; 2,760 | 4,280; 3,340; 4,010 | 52 |

The last column may be a cost: two more runs with the cache had 20 and 29, and one more without it 15. The cache also holds the training run's profiles, which we have not
tried turning off. Three restarts with Shenandoah and the cache could vote after 1,500 to 1,620 ms, so the collector is the next thing to try.

With all three killed at peak and started together, all could vote after 1,950 ms, a leader took input after 2,270, and two had replayed after 2,620. The worst wait was
3.6 s, with the 0.3 s for which they stayed dead, and 397,000 orders were shed. That is one run, with nothing like it before: 017's 3.3 to 4.4 s are from another rig.

**Choice.** The cache was on main for a quarter of an hour, and is now [an experiment](../experiments/class-archive). Half a second of a rare outage does not pay for a
step in every installation, a start that may be colder, and a way to run the wrong build's code in a sequencer. The runs above that had it are a little
better than main.

| Not done | |
|---|---|
| Spare Ratis its reading | It has to index the entries, and uses a CRC written in Java. Dropping the segments behind the checkpoint would halve that, but a member that is slightly behind needs them (reasoned) |
| Replay less | `segment_mb = 16` does that, at a price (017) |
