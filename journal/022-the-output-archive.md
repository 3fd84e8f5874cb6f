# 022: The output archive is sorted chunks, made again by replay

**Problem.** A client may resume from any retained response, feed or clearing number, and a serving replica remembers
only seconds of output at peak. Somebody must keep about a million small messages a second, over 120,000 streams, and
find "stream K from number N", on the disk that Raft uses. A restart must not leave a hole that a reader steps over.

**Options** (reasoned; only the last was built).

| | Writing | Reading | Why not |
|---|---|---|---|
| Keep nothing; replay from a snapshot on demand | free | seconds of a whole core for one session | One reconnect storm would stop it |
| One log, each message pointing at its stream's last | sequential | a random read for each message, backwards | Readers go forwards |
| A file for each stream | 120,000 open files, scattered writes | ideal | Open-file limit; fsync |
| A key-value store | compaction rewrites everything several times | good | Bursts on Raft's disk (`021`), to merge data that simply expires |
| Batches sorted by stream, never merged | sequential, once | bisect the chunks, then a page for each | |

**Choice.** The last. Numbers only grow, so chunks are in order for every stream, and retention is deleting the oldest
file. The replica's thread only appends; sorting and LZ4 happen in the background. Indexes stay on disk, so memory does not
grow with the archive.

**Measured** with `experiments/stream-storage/Archive.java`: 100 million made-up messages of 60 bytes, 215 chunks, warm
page cache, on a loaded machine.

| | |
|---|---|
| Filling, two runs | 3.0 and 2.4 million a second; 430 and 490 ns of CPU a message, making them included |
| On disk | 29 bytes a message |
| 256 messages of a busy stream, over TCP | 0.8 ms |
| About 120 messages of a stream with two in each chunk | 6 ms |
| A stream that is only in the oldest chunk | 15 ms |

The last row is the weakness: a chunk that lacks the stream says nothing about which way to go, so the search is linear,
and each client has one search running at a time. A filter in each chunk would cure it if it comes to matter.

**Restarts.** The first plan was to give the archive certified output, as other roles get it. But a role sees output only
once its replica is live, so every restart would have left a hole, and a restart of the whole cluster the same hole on
every snapshotter. Instead the archive takes output straight from the core, even during replay, and holds each chunk
back until the witnesses agree through its end. It ends a chunk at every snapshot, and after a crash the core starts from
a snapshot that the archive has reached. Nothing needs to be flushed on a timer, because nothing in memory is the only copy.
