# 024: At peak, the bulk writers are not what an fsync waits for

**Problem.** Every order waits for the Raft logs' fsync, on a disk that also takes five copies of the stream (14 MB/s each) and two
output archives (about 18 MB/s each, in spurts). Journal 021 made them write in bursts of 256 KB, but without the archives, and before
there was a venue to measure.

**A model** (`experiments/stream-storage/bystanders.py`): three logs with 1,000 entries a second, 23 MB/s each. The wait runs from when
an entry was due until the second log has it. Two turns of 2.3 s for each case, on a busy machine; milliseconds.

| Beside the logs | p50 | p99 | p99.9 |
|---|---|---|---|
| Nothing | 0.45 | 2.23 | 3.99 |
| Nothing, and no zeros written ahead | 0.68 | 2.66 | 3.81 |
| Streams | 0.41 | 1.56 | 2.32 |
| **Streams and archives, as built** | 0.42 | 1.51 | 2.18 |
| The five streams out of step | 0.40 | 1.37 | 2.28 |
| Out of step, direct I/O | 0.37 | 1.36 | 3.45 |
| Out of step, bursts of 64 KB | 0.41 | 1.43 | 3.47 |
| Out of step, archives held to 30 MB/s | 0.38 | 1.17 | 1.52 |

The case with no bystanders came out worse than most, so the differences are the machine's noise. We built none of the variants. Only
the zeros show: without them the median is half as long again.

**The real venue,** at 300,000 a second, with a fourth small log beside the sequencers' (4 KB and an fdatasync every 3 ms, 2,500 to 4,000
times). This is the disk's wait, not Ratis's.

| | p50 | p99 | Worst |
|---|---|---|---|
| Steady trading, at ordinary priority, with other work on the machine | 0.39 | 6.8 | 15.6 |
| Steady trading, at the highest priority, two runs | 0.35, 0.34 | 1.6, 1.6 | 4.9, 6.2 |
| Around a fence: a snapshot fetched and evidence written, two runs | 0.35, 0.33 | 2.5, 1.3 | 6.0, 6.0 |

Our guess from the first row was the disk. The second says that it was mostly the wait for a processor.

**Three bursts had escaped the rule,** and were found by reading; we did not measure them before closing them. A fenced replica left
40 MB of evidence for the kernel to write at once. Copies between snapshotters were forced 2 MB at a time. And a snapshot fetched for
loading was rightly never forced, but was then deleted in careful steps, the first of which forced all of it.
