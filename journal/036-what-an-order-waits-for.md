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

**Deleting holds up the disk.** The file system discards what is freed, 1 MB takes 0.8 ms and now and then 40, and nothing else gets through. After a
snapshot five nodes freed 2.6 GB between them as fast as they could.

| Files are freed | p50 and p99 of the two worst seconds then, ms |
|---|---|
| 1 MB at a time, without a rest (two runs) | 5.4, 10 and 4.5, 8; 6.4, 39 and 3.5, 9 |
| 256 KB at a time, with rests | Not measured then. Long waits were more frequent at other times: a small discard is as likely to be slow as a large one |
| **1 MB at a time, with rests of 16 ms** | No peak: p50 is 0.3 to 0.9 higher for some 15 s |

This is a small gain at best: whole runs had a p99 of 7.1 and 9.1 without rests, and 10.7, 7.2 and 8.6 with them. We kept it because it also takes deletion off the
threads that write the stream and the archive. A file waits in `trash/`, and is not simply unlinked, since a killed process would free it all at once, in the middle of a failover.

**Still there.** Three of the seven long runs with rests had one stall of 200 to 350 ms. The one that we traced was before the commit, so probably in the disk. We have not seen
such a stall in the two runs without rests, nor shown that the rests cause it. Reusing segments would end the discards, and the zeros written ahead, which double what Raft writes.
That needs a rename under a live log, which we would not trust without a journal.

**Wrong guesses.** That young collections set p99.9 (009): a gateway's now take 2 ms. That smaller steps of deletion would be gentler, though 021 had found otherwise.
