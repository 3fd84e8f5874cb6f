# 115: Stand-ins for a missing snapshotter

**Problem.** History goes only behind snapshots that are held twice ([007](007-snapshots-and-what-may-be-forgotten.md)). With one
of two snapshotters down, the stream therefore grew, by 16 MB a second at peak, until a full disk stopped the venue. And a wiped
snapshotter began its archive afresh, so replacing both in turn lost output that clients had been promised.

**Options for the stream** (reasoned).

| Option | Verdict |
|---|---|
| After some time, make do with one copy | One more lost disk would then lose every balance. No |
| A third snapshotter | Another whole core and archive, to move the limit by one |
| Witnesses hold the second copy | They would take 2 MB frames on the thread that every order waits for |
| Risk replicas hold the second copy | Chosen. They already have a snapshot directory and a peer port, and no order waits for them |

A risk replica runs the snapshotter's own housekeeping, for just those snapshots that too few snapshotters hold. It starts after
three rounds, so that two snapshotters finishing a second apart cause no copying, and deletes its files when both have them
again. A copy on the surviving snapshotter's own machine does not count.

**Options for the archive** (reasoned). Replaying from the oldest snapshot reaches back only as far as the stream does, and the
archive may reach further. So chunks are copied. The catch is that snapshotters end chunks in different places, because a
client's question cuts one early. Rewriting a copy to fit its gap would mean decoding it. Instead chunks may overlap: the search
goes by the messages' own numbers, and is right as long as no chunk lies wholly within another, so such a chunk is deleted.

**What it leaves.** With no snapshotter at all nothing is saved, and the stream grows. While one is away, archived output has
one copy. A chunk that is damaged in place is still not replaced.

[R24](bugs/R24-history-went-behind-one-archive.md) later made history wait for a second archive too.
