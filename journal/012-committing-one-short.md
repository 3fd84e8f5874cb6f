# 012: A follower commits as soon as its own disk completes a majority

**Problem.** A relay releases a block when two of three sequencers have applied it, so an order waits for a *follower* to
learn of the commit. Counting in the code, that took ten thread wake-ups from the submitter to the relay. On a shared
machine wake-ups are the cost: the sequencer's threads spent up to twice as long waiting for a core as running.

**Options.**
- Followers vouch for an entry before it is committed. It needs undo for the session table and retractions at the relay.
  Not built.
- **The leader tells each follower how far the log is on a majority but for that follower** (`OneShort`). With three, that
  is just "I have fsynced it", which arrives about when the follower's own fsync ends. Nothing is ever speculative.

It is Raft's own rule, applied by somebody else: the entry is on a majority of disks, each of which took it in the
leader's term. It is used only once the term's first entry is committed and while the membership is stable. The leader's
own count also moved from Ratis's commit thread to ours. The path is now five wake-ups beside the leader's fsync.

**Measured** at 300,000 a second, 6 s each, in this order, while the machine's load average fell. That confounds them, so
the choice rests as much on reasoning as on these. Microseconds.

| | Load | p50 | p90 | p99 | Median second's p99 | Entries a second |
|---|---|---|---|---|---|---|
| Before, 2 entries in flight | 36 | 2,195 | 3,757 | 6,815 | 6,523 | 1,452 |
| One short, 2 in flight | 32 | 1,111 | 2,041 | 5,299 | 4,919 | 2,572 |
| **One short, up to 4, the next when the leader's disk is free** | 27 | 1,005 | 1,563 | 3,815 | 2,217 | 2,369 |
| One short, 1 in flight | 22 | 1,306 | 1,992 | 4,235 | 3,385 | 1,308 |
| As the bold row, with no zeros ahead | 19 | 1,238 | 1,780 | 4,487 | 2,631 | 1,770 |
| Later: the bold row | 25 | 970 | 1,745 | 4,995 | 3,019 | 2,350 |
| Later: before | 18 | 1,114 | 1,675 | 4,287 | 2,775 | 2,770 |

So the gain is about 0.15 ms at the median with cores to spare, and perhaps 1 ms without. One entry in flight costs 0.3 ms
and nearly halves the blocks that every replica wakes for, which is worth trying where cores are short.

**The fsync.** Three writers of 12 KB (`experiments/commit-path/fsync.c`), one run:

| | p50 | p90 | p99 |
|---|---|---|---|
| Appending | 441 | 599 | 1,362 |
| **Zeros written 256 KB ahead, as Ratis does** | 222 | 368 | 3,033 |
| Over space written earlier | 224 | 337 | 831 |
| The same, direct I/O | 220 | 317 | 537 |

Recycled segments would take the zeros out of the tail, and the roll too: Ratis closes and creates a 32 MB segment every
1.5 s at peak, which took 1-5 ms and once 12. That means our own log under Ratis. We did not build it, because the tail
that we could see was the scheduler's. It is the next thing to try on a quiet machine.

Compaction deletes segments on the log's thread. We give each a second name first, and free it gently afterwards
(`journal/021`). Ratis's retry cache is set to 1 ms, as batches are numbered. Neither was measured by itself. ZGC was the
only collector tried; Ratis keeps recent segments on the heap, which we expect a copying collector to pause for.

**Wrong guess.** We expected the saved round trip to show plainly in the p99. It did not.
