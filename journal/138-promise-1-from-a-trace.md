# 138: Promise 1, from a trace of system calls

**Problem.** Nothing showed that an entry in a reused Raft segment was fsynced before its order was acknowledged. A killed process leaves its
page cache behind, and the machines on which we cut power keep direct writes whether or not they were synced (`journal/038`). By our reading, removing that fsync
would have gone unnoticed.

**Options** (only the last was built).

| Option | Why not |
|---|---|
| Count calls to `force` in a test | It shows that our code calls our code. It says nothing of order, of the file, or of Ratis |
| A disk that drops unsynced writes, by device mapper or FUSE | It needs privileges that a build does not have, and each power cut samples one instant |
| A trace for each process, merged by time | The result would rest on timestamps a few microseconds apart |
| **One strace over the whole venue** | Chosen. A thread is stopped while its call is noted, so cause comes before effect with no clock |

`DurabilityTest` runs three sequencers, a relay, a witness, a risk replica, a gateway and a client under strace, with segments of half a megabyte.
From the bytes of every write it rebuilds each sequencer's files, and follows them through links and renames. An order counts on a disk when

- its whole entry, and all before it in the file, had good checksums when an fsync of that file began, and that fsync has ended;
- the directory has been fsynced since the file got its name in the log;
- and nothing has overwritten, cut off or removed it since.

Each order is judged when the gateway begins to send its acceptance, and also when any sequencer begins to send it to a relay. Every acceptance that the client
heard must be found in the trace, and over 1,000 must owe their majority to a file that has been compacted and written again.

**It failed at first.** Ratis never forces the directory of a segment that it creates, so 6,300 orders in each log's first segment were acknowledged
before its name had to be durable. We believe that ext4 and XFS save a new file's name with its first fsync, but POSIX does not promise it. We now force the
directory before the first entry, as we already did for a reused file. That is one more fsync after an election, and for each segment of a quiet log.

**Runs.** One each, of 67,000 to 69,100 orders. The last two columns count orders that were sent too early.

| The venue | Relied on reused segments | To relays | To the client |
|---|---|---|---|
| As it is | 17,299 | 0 | 0 |
| The same, on two processors | 13,800 | 0 | 0 |
| No fsync of entries in a blank segment | | 60,898 | 60,799 |
| Ratis's `unsafe-flush`: the fsync is made, but not awaited | | 36,920 | 15,627 |
| No fsync of the directory after a spare is renamed | | 52,998 | 52,496 |
| The leader tells followers of its own copy before that is fsynced | | 12,215 | **0** |

The last row is why the stream is judged too: by the time that an answer had passed the relay and the witness, the missing fsync had always ended.
strace also slows a third of the fsyncs by 5 ms, so that the members take turns to lag. The test repeats two of these faults on every run, by reading
its trace again without the fsyncs of reused files, and without those of directories.

**What it costs.** A trace of about 500 MB, and 38 s on a busy machine, or 82 s on two of its processors.

**What it does not show.** That the disk honours an fsync; any schedule but the ones that ran, which have no planned election or restart; and TLS,
under which the orders could not be found in the bytes.
