# 016: The first leader's death took five times as long

**Problem.** A leader killed at peak cost 1,645 ms, where other runs had shown under 500. No thread had stalled. We guessed at the disk: an
election writes the term and starts a segment, and both need the file system's journal.

Ratis's own log, over five kills in one run, showed those steps taking 10 ms. But the first election began after 676 ms and the next two after
73 and 89, and the first had been started by Ratis's timer instead of by `LeaderWatch`.

**Cause.** The watch made one attempt in each term. While a cluster elects its first leader, a member is briefly leaderless in the very term
that is then won. If it tried to stand then, Ratis declined, and the attempt for that term was spent. Only the first leader's death was
slow, and only in some runs, which is why it had passed for noise.

**Fix.** An attempt that has not raised the term in 50 ms is made again. `LeaderWatchTest` has the schedule.

**What a kill costs now.** Five kills in one run at 300,000 a second: worst waits of 171, 144, 146, 141 and 182 ms.

| | ms |
|---|---|
| Until a follower stands. The kernel frees a killed process's memory before it closes the sockets | 70 to 90, with a heap of 1 GB |
| The election, and the new leader's first commit | About 45 |
| Working off what gathered meanwhile | The rest |

The run above had a heap of 384 MB, meant to shorten the first row. Its new leaders committed about 100 ms after the kill, against 120 to 130
before, but those earlier elections were also slowed by the logging. At that size the collector took a third of a processor, so the heap is now 512 MB,
and a sequencer's resident memory is 0.75 GB instead of 1.2.

**Not done:** a shorter timeout for silence. It would help a frozen leader, but one stall of a busy machine would then cause an election.
