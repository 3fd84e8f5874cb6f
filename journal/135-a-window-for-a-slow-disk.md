# 135: A follower's window counts entries, and nothing waits for room under the log's lock

**Problem.** One fsync of 4 s froze a follower of a quiet venue for 262 s, and if the leader died meanwhile, trading stopped.
Thread dumps showed why. Ratis queues 4,096 entries for its disk, and a caller that finds the queue full waits for room
while it holds the log's lock. We run a follower's replies on the log's own thread (`journal/010`), and each reply tries for
that lock for a second. So the queue moved by one append a second.

The leader's window of 4 MiB should have prevented this, but it counted bytes. A quiet venue's entries have about 140 bytes,
so 30,000 of them fitted. The window also started empty with every new link and every new leader, whatever the follower
still had to write.

**Options.**

| Option | Verdict |
|---|---|
| A longer queue alone | A follower caught up in 0.96 s. But its memory would be bounded only by how often links are remade |
| A window below 4,096 entries alone | Reasoned. The inversion would still be there, waiting for whoever changes a limit. Sixteen windows of bytes fill the queue too |
| Give replies back to Ratis's thread pool | Reasoned. The consensus thread would still block on the full queue, and every order would pay for two more hand-offs |
| A follower that is behind stops reading, or hangs up | Reasoned. Surveys and votes share that link, so a slow disk would look like a dead member |
| **No limit on Ratis's queue, and bounds on what is put into it** | Chosen |

No thread can now wait for the disk while it holds the lock. Three rules bound the queue instead, and none of them blocks.

- A follower is sent at most 1,024 entries, and about 4 MiB, beyond what it has fsynced.
- After a new link or an election, the window opens only when the follower has written all that it holds. The first entry would
  have waited behind those anyway.
- The leader has at most 16 entries of its own in flight, as before. It used to forget them when a handover failed, and took
  16 more each time.

**Why 1,024.** The leader proposes no more while 16 entries are uncommitted, so a follower that is setting the pace is never
more than 16 behind. The window binds only on one that has fallen behind a majority. At 300,000 requests a second there are about
2,400 entries a second of 12 KB each (`journal/012`), so 4 MiB runs out first, after some 350 entries, just as it did before. The order
path gains one comparison for each append. That is an argument: we did not measure peak for this change.

**Runs.** Three sequencers in one JVM, with real sockets and disks, on a shared machine whose load average was 10 to 35 of 32. The times are noisy.

| | Before | After |
|---|---|---|
| 3,000 requests a second; a follower's fsync takes 4 s. It has caught up after | 262 s | 158, 169, 185 and 221 ms |
| The leader is killed as that fsync ends. Both others have applied new entries after | Not in 30 s | 235, 239 and 266 ms |
| The same at 30,000 a second | Not run | 391 ms |
| 10,000 a second; a follower is away for 60 s, and the leader dies as it returns. Commits resume after | 9.9 s | 1,072 and 1,202 ms |

On the 18 processes of `./meridian up`, with a client sending 3,000 orders a second, we stalled a follower for 4 s and killed the leader as the stall
ended, three times. The worst waits were 10 to 13 ms during the stall, and 202, 246 and 254 ms after the kill. No order was rejected.

**Tests.** On the old code `SlowDiskTest` hangs, with the two threads where the dumps had shown them. With only the queue's limit
lifted, its second case fails, with 1,237 entries waiting. `IntakeTest` failed on the handover.

**What is left.** A follower that was *absent* has to fetch what it missed before it can complete a majority. That takes about a second
for each minute of a quiet venue, and longer if it needs a checkpoint (`journal/137`).
