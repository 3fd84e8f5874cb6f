# 053: A takeover waited for cold code, and for other gateways' backlogs

**Problem.** At 300,000 a second a killed leader cost 190 to 325 ms and a frozen one 560 to 585. A venue that started at peak took five seconds
to settle.

We had every sequencer print each step, and one replica of each role its position every 5 ms.
Times are ms from the signal. The machine's speed varies between runs, and these runs were not checked by the model.

| | First kill, before | A kill whose successor had led before | First kill, after | Freeze, before | Freeze, after |
|---|---|---|---|---|---|
| The followers know | 30 | 49 | 68 | 255 | 255 |
| A successor takes input | 76 | 65 | 87 | 301 | 273 |
| Its first orders are committed | 94 | 74 | 91 | 317 | 276 |
| **Worst wait** | **182** | **108** | **103** | **461** | **369** |

Two things stood out. An election took 46 ms in code that had never run, and 16 in code that had. And the worst wait came 90 to 140 ms after the
first commit, although replicas work a backlog off at twice the rate at which it gathered, so the oldest order should have been the worst off.

## The order of the backlog

Each gateway sent its whole window of 512 kB at once, and the leader logged them as they came. So the last gateway's *oldest* order stood behind
every other gateway's *newest*, and waited for the outage and then for nearly the whole backlog. Its desks idled meanwhile.

| Option | |
|---|---|
| The leader interleaves the batches of an entry | It has only what has arrived, and two gateways fill an entry (reasoned) |
| Sort by the orders' age | Needs a time in each batch, and the leader would have to wait for the slowest gateway (reasoned) |
| **The window starts at one batch, and grows by what is committed** | Chosen: three lines in `Outbox`. It is whole again after four round trips |

## Cold code

| Option | |
|---|---|
| Lead a group of one for 20 entries | What we had, and keep, since it is over within a second of any start. It has no votes, followers, submitters or closing links |
| An archive of classes | Loads them sooner, but compiles nothing (054) |
| A scratch group on the real disk | Its fsyncs would queue with the real log's (reasoned) |
| **Three real sequencers in the process, on `/dev/shm`, that lose their leader under load** | Chosen: `SequencerWarmUp` |

A founder does it at full speed, with three takeovers and some 350,000 records, because nobody trades yet. That is no use to a venue that has
been rolled once, so a restarted member does it too: once, gently, and only after it has caught up. Its election then took about 20 ms. That rehearsal
is not free where sequencers share processors: it raised one second's p99 from about 7 ms to between 12 and 31.

Both changes went in together, so the table does not say how the gain divides. Kills went from 182, 135 and 108 ms to 103, 106 and 81.
The first three seconds of a venue that starts at peak had a p99 of 15, 10 and 8 ms. Earlier runs had 25 to 85 in the first, and our one run
before the change had over 800.

Three later runs had kills of 78, 80, 122, 123, 129, 134 and 136 ms, and freezes of 295, 406 and 449. One had a cut-off leader of 324 and a handover of 60. Their worst
second at the start had a p99 of 18 to 52 ms, so that cliff is lower and shorter, but not gone. Relays are still not rehearsed.

## What is left

Most of a kill is now the kernel's: 30 to 77 ms pass before it closes the dead process's sockets. An idle JVM, from the signal to the end of its socket:

| | ms, two runs |
|---|---|
| 70 MB | 2, 1 |
| With 80 more threads | 10, 15 |
| With 200 MB of direct buffers | 20, 18 |
| With a heap of 512 MB under ZGC | 26, 31 |
| The same under Shenandoah, on huge pages | 8, 3 |

**Our wrong guess** was that Shenandoah would therefore save 20 ms. At peak the followers of three such leaders knew after 48, 76 and 59 ms, against 68, 52 and 48
under ZGC. We do not know why. Not every JDK has it, so ZGC stays.

A freeze is the timeout of 250 ms, which stays, and then the working off of what gathered.
