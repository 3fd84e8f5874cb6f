# 017: A sequencer is ready when it has replayed its own log, and the replay stays as long as it was

**Problem.** After a power loss a follower still said "ready" at the start of its replay, and the replay of up to 1.2 million
records lengthened the outage by 0.7 to 1.4 s (094).

We killed three real sequencers under 300,000 requests a second from 60,000 sessions, started them again, and asked each for its state
every 2 ms ([experiments/cold-start](../experiments/cold-start)). They shared eight cores of a busy machine, and the page cache survived.

## Ready too soon

"Ready" meant: the replay has begun, and is within 256 entries of the commit index. That is wrong in two ways.

- **256 entries can be the whole replay.** Entries grow with the backlog, up to 1 MiB. In six cold starts, 13 of 18 members were ready with
  2,000 to 250,000 records to go. The worst two were near the start of a replay of 300 entries.
- **The commit index is at first only a checkpoint.** Members' checkpoints differ, by up to six entries in these runs, so a follower can
  take the new leader's for news. This was 094's guess. We did not catch it on real processes, but `ReadinessTest` shows that it is enough.

| Option | |
|---|---|
| Wait for a commit of the current term | 094's proposal. It closes only the second, and so would have left what we saw (reasoned) |
| Count bytes instead of entries | Closes only the first (reasoned) |
| **Apply up to where its own log ended, or an entry of a later term** | Chosen. The later term is for a tail that was never committed |

In six more cold starts, none of the 18 was ready with a record to go. Three of `ReadinessTest`'s four cases fail without either fix, and two with
only that of `e928aa0`. We also wrote the test on an in-process cluster. It passed on the bug, because a small log replays
between two surveys, so we dropped it.

## A shorter replay

A checkpoint is due every `2 × segment_mb` of log. Three alternating pairs of runs, killed about seven tenths of the way to the next; ms, for a majority:

| `segment_mb` | Log open after | Election | Replay | In all |
|---|---|---|---|---|
| 64, the default | 3,057; 2,145; 2,172 | 478; 442; 314 | 908; 952; 818 | 4,443; 3,539; 3,304 |
| 16 | 1,736; 1,535; 1,774 | 468; 364; 348 | 325; 344; 384 | 2,529; 2,243; 2,506 |

Three earlier pairs, with the machine busier still, gave 4,088, 4,603 and 5,581 against 3,423, 5,155 and 3,958.

| Option | |
|---|---|
| Checkpoint four times as often | Safe, saves about a second, and needs no code. But each checkpoint copies the session table on the thread that makes blocks, and fsyncs 1.4 MB beside the Raft log, on all members at nearly the same entry. At peak that would be once a second, and a stall of 10 ms would then reach p99 (reasoned) |
| Keep the stream's blocks instead of making them again | The session table still needs every entry, so only the writing is saved. The member would serve blocks that it has not checked since it started (reasoned) |
| Replay during the election, as far as the stream files go | Saves at most the election, 0.4 s. After an override those entries may no longer be history, and what is applied cannot be taken back (reasoned) |

**The default stays.** It is a second in a rare outage against a cost to every order, and we have not measured that cost. A venue that prefers the second
can set `segment_mb = 16`, which also shrinks the relays' ring from 32 to 8 MB.
