# 142: A leader with a slow link hands over

**Problem.** At 30,000 requests a second a leader has to send more than 30 Mbit/s. With its link held to 20, nothing was meant to notice. In five tries on the machines of
[140](140-a-snapshot-that-was-not-there-yet.md), four leaders were replaced by an election, with waits of 0.8 to 1.3 s; we infer that a long entry passed for silence. The fifth
handed over after about four seconds because submitters could not reach it, and waits reached 5.1 s. It could hardly do so sooner: a successor had to have answered a question
put in the last 250 ms, and questions queue behind entries.

| Option | |
|---|---|
| Submitters complain of slow commits (reasoned) | A slow disk on the followers, or overload, would cause elections |
| Compare the rate with the best seen so far (reasoned) | It knows nothing after a restart, or if the link slows in a quiet hour |
| Followers depose the leader (reasoned) | They race with its entries, and their own questions do not queue behind those |
| **The leader times its surveys** | They share a connection with its entries, and touch no disk |

**Choice.** The last (`LinkWatch`), and only towards a follower that gets prompt answers from a majority without the leader. Lateness is counted in surveys, so a
leader that was descheduled counts once. A load that fills every link looks just the same, so a successor that has the same trouble within 3 s stays.

| Version | Worst wait in each try at 20 Mbit/s, ms |
|---|---|
| Prompt means 250 ms; the successor's answer must be recent | 557, 651, 1,007, **1,515**, 626 |
| Any recent frame from the successor will do | 704, 544, 983, **1,728**, 921; and 835, 1,261, 823, 1,003, 499 |
| **Prompt means 125 ms** (five separate runs, each passed by the checker) | 376, 376, 655, 696, 339 |
| The same with the fix below, five tries in one run | 536, 417, 489, 360, 464 |

**Wrong guesses.** We expected the delay on the link to grow with the backlog, and blamed the first long wait on stale answers. A trace showed surveys taking 60 to 380 ms throughout,
while orders waited 1.7 s: few entries are in flight, so the backlog is in the gateways. The threshold had to be under that delay, and over the 70 ms that a full window takes at 1 Gbit/s (reasoned).

At first any leader that had found its followers late excused its successor. `SlowLinkTest` then failed once, after a partition, which looks like lateness. Now only a handover for a slow link does.

**Needless elections.** With all three links held to 30 Mbit/s for 30 s, the lead moved once, because submitters could not reach it; outcomes were up to 29 s late, as the load did not fit.
It did not move while 20 million records of history were made as fast as the load could, about 450,000 a second, in four runs. Nor did it move when 700,000 a second were asked for, but there the generator was the limit.
