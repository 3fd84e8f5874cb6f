# 029: Stream files, output and snapshots are reused, not freed

**Problem.** On a disk mounted with `discard`, freeing a megabyte holds the device for about 0.9 ms, and now and then for 40 to 80, while every order's
fsync waits (036). Five nodes freed a snapshot interval's worth of stream at once, and two snapshotters freed output all the time. Pacing that had made it worse.

**Decision.** A file that retention is done with is renamed into a directory of spares, and the next file is written over it. Retiring is then a rename and an fsync.

**Result.** One run each, at peak for 55 s, unchecked, with a snapshot every 3 million messages and an archive of 256 MB so that both turn over. The Raft log
was reused in all three. Discards are the whole device's, to the nearest 10 MB.

| Reused | Discards | MB | Time in them, ms | p50 | p99 | p99.9 | Worst second's p50 |
|---|---|---|---|---|---|---|---|
| None of the three | 6,753 | 6,040 | 5,146 | 3.06 | 8.19 | 34.6 | 3.9 |
| Stream and output (an earlier commit) | 561 | 400 | 218 | 3.04 | 6.88 | 11.6 | 3.4 |
| **Snapshots as well** | 274 | 120 | 85 | 2.75 | 5.82 | 9.9 | 3.2 |

In the first, each second with a large discard stands out, at a p50 of 3.4 to 3.9. In the last, no second frees more than about 20 MB. Runs differ by as much as
these p50s do, so trust the counters more than the latencies.

## Where a segment ends

A reused segment is full of old blocks with good checksums. These options were reasoned, not measured:

| Option | Why not |
|---|---|
| Fill the spare with zeros | Doubles what is written |
| A length in the header | A second place to write for each fsync, and a new format |
| Take any wrong block for the end | Damage in the newest segment would no longer be reported |
| **An end mark after the last block** | Two more small writes to the page cache for each 256 KB |

A write puts down all but its first eight bytes, then the new mark, and those eight bytes over the old mark last. So a reader, or a process that was
killed, finds either the old end or the new one. A full segment is cut to its last block, which frees at most the difference between two overshoots of a write.
Opening or closing a log cuts the stale bytes off too: one file's worth is freed at a restart, and nothing hidden outlives it.

**A power cut can lose the mark.** Could a stale block then pass for the next one, as when a sequencer that diverged goes back? It must have the next number and follow
our last digest, so its file had the same blocks before it as ours has. It must also lie at the same position, so its file began at the same number. A spare is
therefore used only if its header shows that it began earlier, and readers now check the chain of digests too. Our first plan, to throw the spares away whenever
the log is cut, would have done so at most restarts of a sequencer, and missed a log that went back by losing files.

**Names.** Without a journal, a rename is two directory writes in any order. The new header and mark are forced before the rename, and both directories after it.
Otherwise a live file could come back as a spare, or a spare under its old name.

**Readers** may have a file open while it becomes another. A segment's reader that fails looks whether the name is still there, and if not says "gone". A chunk or a snapshot could
be replaced whole, by one that is valid but not yet certified, so their readers check the name after a read that succeeded, too.

## Files of unequal size

A chunk's index says where its pages are, so the index goes at the end of a spare that is up to 12% too large, and nothing is freed. A larger spare is cut, which
is usual only for the short chunk at a snapshot. A snapshot is cut to size; one differs little from the last.

**Bounds.** A file is created only if there is no spare, so a stream's spares do not raise its greatest size; it just stays there. With less room on the disk than 16 such
files, or with a second link to the file, it is deleted as before.

**Not tested** at the time: a real power cut ([since done](382-faults-of-the-first-design.md#on-dd5c784-at-the-full-rate)). `SegmentReuseTest` mixes old and new pages of a file, but nothing checks the order of fsyncs and renames.
The simulation reuses segments and snapshots, but its archive never fills, so only unit tests and the runs above reuse chunks.
