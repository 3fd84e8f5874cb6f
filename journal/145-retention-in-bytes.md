# 145: Retention in bytes

**Problem.** The stream was kept for a billion messages, and snapshots were taken every ten million. A request may be 1,024 bytes
long, about twenty times the usual, so the same settings meant 55 GB or a terabyte, as a trader chose.

We flooded a local cluster with 800,000 requests of 1 KB, at 25,000 a second, with `segment_mb = 8`, and watched the directories, spares apart. The machine was
busy with other work, and each column is one run.

| Greatest size, MB | Before | With `retain_mb = 256` |
|---|---|---|
| A relay's or sequencer's stream | 788, all of it | 302, and 224 after the flood |
| The Raft log | 36 | 36 |
| Archived output | 6 | 8 |

So only the stream needed a new limit. Checkpoints, and with them the Raft log, already went by bytes, and so did the archive.

**Options.** Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| Each node deletes its oldest segments when it has too many | It cannot know what snapshots cover. Dropping history stays one decision, made in the sequence |
| A running count of bytes in each block and snapshot | Exact, but it changes three formats for a limit that is enforced a segment at a time anyway |
| The snapshotter counts the bytes that it applies | It forgets at a restart, and never knew for snapshots that it copied |
| The snapshotter looks at the sizes of its machine's relay's files | Chosen. There is no new state, and a relay that lacks history only makes it keep more |

**Choice.** The limit in bytes moves the base of retention forward to the first snapshot from which the rest fits. The limit in messages
rounds the other way, to the last snapshot before its window, and can keep twice the window; a bound must not. The old rule still comes
first: the base is held twice, and has a newer snapshot that is held twice.

A limit alone would have done nothing in this run, because 800,000 records do not call for a snapshot. So one is also due after a
quarter of `retain_mb`. `LargeRecordsTest` failed at just that point before the change.

**What is left.** The stream passed the limit by 46 MB, which is about the 2 s between a snapshotter's rounds. While no snapshotter runs it grows
without limit, since the alternative is to lose history. A flood also pushes out older history, so replicas that are far behind load a snapshot.
