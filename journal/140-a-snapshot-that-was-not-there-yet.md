# 140: A replica goes on looking for a snapshot while it replays

**Problem.** After every machine had lost power, replicas replayed all history although a recent snapshot was on two disks.

**Our guess was wrong.** We blamed the 700 ms that a replica waits for a list of snapshots. We logged each failed question on separate
machines, and none had timed out: every one was *connection refused*. A witness's machine starts two processes and asks after 1.4 to 2.0 s. A
snapshotter's starts five, and listens a few tenths of a second later. The replica took a refusal to mean that there was no snapshot, and never
asked again. Two witnesses of three began at 0, so the first gateway served after 27 s. A longer timeout would have changed nothing.

| Option | |
|---|---|
| Wait until every holder has answered (reasoned) | A dead snapshotter delays every restart and fence by the whole timeout, and any timeout is too short for some machine |
| Wait for one holder (reasoned) | It may be the wiped one, or a stand-in with an old copy |
| Replay, and start over when a snapshot is listed (reasoned) | A snapshot that can be listed but not fetched throws the progress away again and again |
| **Replay, and load a later snapshot beside it** | No timeout, no order of starting, and no lost progress |

**Choice.** The last (`LaterSnapshot`). It costs a second core in memory for a few seconds, and processor time for a replay that is thrown away.
Snapshotters do not skip: their archives need the output, and they have snapshots on their own disks.

**Runs.** Eleven virtual machines of 4 or 8 cores, with tunnelled networks and speeds that vary by up to a factor of two. There were 14 replicas, 20,000 sessions,
a million resting orders, 21 to 23 million records of history and 30,000 requests a second. Times are from the start of the processes, about 3 s after the cut.

| | Records after the snapshot | First gateway serves | Last gateway | Every session has worked off its backlog |
|---|---|---|---|---|
| Before | 1.7 million | 27.3 s | 32.0 s | 46 s |
| After | 4.1 million | 7.6 s | 12.0 s | 16 s |
| After | 0.05 million | 4.9 s | 7.8 s | 9 s |
| After | 0.8 million | 7.7 s | 9.7 s | 16 s |
| After | 0.3 million | 7.9 s | 8.0 s | 13 s |

The checker found nothing lost, repeated or altered in any run. We declared the outage over 8 s after the start, so that it would also demand every
outcome by 10 s. **Only the second run after the fix passed that; the other three failed on late outcomes.** The two load threads, each redialling for 10,000 sessions, were
up to 7 to 11 s late themselves where we looked, so the last column measures them as well as the venue. We have not separated the two.

**Left.** Loading 31 MB takes 2 to 5 s beside the warm-up on four cores, and is now most of the wait.
