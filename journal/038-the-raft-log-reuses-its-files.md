# 038: A busy Raft log goes round the same files

**Problem.** At peak p99 was 8 to 9 ms, while a calm second had 5 to 7. Journal 036 blamed discards for the worst stalls only. Two bounds showed that the disk
was worth more than that. Each is one traced run of 18 s on the Xeon, in ms:

| | p50 | p99 | Stamped and committed, at p50 | At p99 |
|---|---|---|---|---|
| As it was | 3.3 | 7.6 | 1.6 | 3.5 |
| Every node's files in memory | 2.1 | 6.5 | 0.7 | 2.4 |
| No processor ever halts (idle-class spinners) | 3.8 | 12.5 | 2.1 | 5.8 |

The device serves one request at a time, and was busy 61% of it. The three logs wrote 124 MB/s, nearly half of it zeros, and freed 128 MB each at every checkpoint,
all at once: 0.35 s of discards in every 7. Alone, a write and its fsync take, in µs:

| | 12 KB | 256 KB | Processor time for 12 KB |
|---|---|---|---|
| Appending | 273 | 481 | 104 |
| Over old bytes | 148 | 266 | 52 |
| The same with direct I/O, by `fdatasync`; by `O_DSYNC` | 129; 94 | 221; 220 | 29; 32 |

**Options.**

| | |
|---|---|
| A log of our own under Ratis | No zeros at all, and a cheaper checksum. But a new format, and new rules for telling a torn tail from damage (014), for perhaps 0.15 ms (reasoned) |
| Write over a spent segment, with Ratis's zeros a step ahead | Stale entries with good checksums would lie just behind the zeros, and a crash at the wrong moment could expose them (reasoned) |
| Swap files after a segment's first fsync | Acknowledged entries would have to be copied, and be in doubt during a rename. This is what 036 feared |
| **Fill a spent segment with zeros in the background, and swap it in before the first entry is written** | Chosen |

Ratis tells its state machine just before each flush. The first time for a new segment, that file holds only a header, and so does the blank one: a crash during
the rename leaves an empty segment either way. Afterwards the disk holds exactly what Ratis would have written, with more zeros behind. So recovery did not change, and an older
binary can read it. The log's own thread no longer writes zeros or allocates, and writes past the page cache.

**Two traps.** Ratis cuts a segment to size when it closes it, and it closes one whenever the term changes. That would have put up to 32 MB of discards into every
takeover, so the zeros stay until the next start. And then a run of elections would take 32 MB each, so only a segment that follows a well filled one gets a blank.

**Result.** With the stream's files not freed either, the next run had a p50 of 2.4 and a p99 of 5.1 over 50 s. But it tried several divisions of the processors too, and the host was
at its quietest. [029](029-reusing-files.md) has both changes together, on and off: 8.2 became 5.8, and p99.9 went from 35 to 10. We did not measure direct I/O's part by itself.

**What it costs.** Up to eight spare segments, 256 MB. A follower that is fed old entries now makes the leader read its disk. The zeros are still written.
The machines on which we test power loss keep direct writes whether or not they were synced, so they cannot show that a blank segment's fsync is there.

**Wrong guess.** That waking a halted virtual processor was much of the wait. Keeping them all awake made everything worse.
