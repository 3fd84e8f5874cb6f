# 036: What an order waits for, stage by stage

**Problem.** Journal 009 said that the tail was threads waiting for processors, and 024 that the disk had no part in it. Both rested on
logs of long cycles, which cannot say what a *slow order* waited for.

**Method.** [experiments/stages](../experiments/stages) follows one order in 32 through twelve points, on one clock, and averages each stage over the orders
around the median and around p99. This is at peak on the Xeon, in ms, before and after the changes below. The machine's own speed drifts by as much between runs.

| Until it is | At p50, before | after | At p99, before | after |
|---|---|---|---|---|
| Read by a gateway's desk, and sent on | 0.53 | 0.50 | 1.09 | 1.31 |
| Stamped by the leader | 0.42 | 0.33 | 1.33 | 0.64 |
| Committed at two sequencers | 0.99 | 0.84 | 2.03 | 1.75 |
| Numbered, and in a relay | 0.15 | 0.13 | 0.29 | 0.26 |
| Applied by two witnesses and the gateway | 0.51 | 0.45 | 1.10 | 1.21 |
| Certified, and at the desk | 0.31 | 0.29 | 0.99 | 1.21 |
| Written, and read by the client | 0.40 | 0.36 | 0.78 | 0.90 |
| In all | 3.32 | 2.92 | 7.60 | 7.29 |

The sequencers had over 40% of the wait, and a stall of theirs is paid about twice, because every later stage then gets a larger block. So we traced the
block device as well, and found three things.

**Each fsync wrote the inode too.** It took three requests to the disk, not two. Ratis asks for the file's size before each write; Linux then gives that write a
fine-grained time; and ext4 without a journal writes a changed inode even for `fdatasync`. Alone, 12 KB took 0.27 ms with the question and 0.13 without.
`SizeKeepingChannel` answers it from memory, and inode writes fell from 4,267 a second to 811. On a file system with a journal we expect no gain.

**All three logs started a new segment at the same entry,** every 1.7 s, which made about half of the slowest tenths of a second. Each member now has a size of its own.
That alone would hide only a follower's, because the leader proposed nothing while its own disk was busy. Since followers commit without it (012), it now goes on
every 0.8 ms, for up to 16 entries. The spikes at that period are gone.

**Deleting holds up the disk, and we did not cure it.** The file system discards what is freed. A megabyte takes 0.8 ms, now and then 40 to 80, and nothing
else gets through. After a snapshot five nodes free 2.6 GB between them, which doubles p50 for two seconds. Runs of 60 to 80 s at peak:

| Files are freed | p99 of each run, ms | Runs with a stall of over 100 ms |
|---|---|---|
| **1 MB at a time, without a rest**, as before | 7.1, 9.1, 9.1, 8.9, 9.3 | 1 of 5 |
| The same with rests of 16 ms ([experiments](../experiments/paced-deletion)) | 10.7, 7.2, 6.8, 25, 25, 8.6, 60, 9.8 | 5 of 8 |
| Never | 8.4, with a p99.9 of 14 | 0 of 1 |

We built the rests, kept them for half an hour, and took them out. The runs were not taken strictly in turn, and the host may have changed; a later run of `failover.toml` without rests had six long stalls. Every one that we caught in the disk's counters was inside a discard. Our guess is that a discard
waits whenever the host is busy with the file, so it is better to be done quickly than to have one under way most of the time. Steps of 256 KB were no gentler.

Putting deletion off until a peak is over would help a benchmark of one minute, and no longer peak, so we did not. Mounting without `discard` should end it (reasoned). So would
reusing segments, which would also save the zeros that double what Raft writes; but that needs a rename under a live log, which we would not trust without a journal.

**Wrong guesses.** That young collections set p99.9 (009): a gateway's now take 2 ms. That gentler deletion is better.
