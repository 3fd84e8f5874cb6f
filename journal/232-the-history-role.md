# 232: A history role that nobody waits for

## Problem

A back office had nothing to query or reconcile. The rows must be certified, complete and written once, and a database can be down for a weekend. No role inside a replica fits that: it is given output only from when it opens, and is closed when its ring overflows, which takes seconds.

## Options

None of the first three was built. They were ruled out by reasoning.

| Option | Why not |
|---|---|
| An ordinary role that fills its gaps from the output archive | The archive is read by session, so a gap means a question for each of 60,000 sessions. Withdrawals of fees and payments to the fund are in no output |
| A sink that holds its replica's core back, as the archive does | The venue's housekeeping waits for replicas, for their reserves and in upgrades, and the smallest heap that one announces limits the venue |
| A replica that spools rows to its own disk | The spool is a second state, with its own crashes and timelines, and a dead database would fill a disk that a sequencer may share |
| A node apart, which reads the stream only as fast as the database takes rows | Chosen. The stream is already kept for four days, so it is the spool |

## Certifying from behind

Witnesses keep only their last 3.6 million chain values, which is 12 s at peak. So the role asks for one near the head twice a second, whether or not its core is moving, and keeps those as checkpoints. A chain value covers all before it, so reaching a checkpoint certifies every row so far. Who the witnesses are is decided by the role's core at that record.

After the node itself has been away there are no checkpoints for that stretch. It holds up to two million rows. Beyond that it drops them, notes its own chain values, and replays a second time once those have been certified. That costs one more replay, where a second core would have doubled its memory.

The same check settles poisoned records. A record that throws is tried as rejected, and the next checkpoint shows whether the witnesses did the same.

## The ledger is a view

A fill moves up to three amounts, which would be six entries. Stored, they would be several times as many rows as all the rest, and could disagree with their fills. So the fill has its amounts, and `ledger` unfolds them. Each pair balances by construction, so that proves nothing; the check that counts is `reconcile`, where the spot account must come to zero and the perpetuals' account to what the core says that positions are worth.

There is no table of balances. Checking one would be quick, but would not find a fill that had been changed. The price is that `reconcile` reads every fill: 28 s for 6.8 million, with the replay.

## Records that the venue has given up

The role could move such rows aside by itself, as a relay does. But a test copy of the venue, restored from a backup and pointed at the real database by mistake, would then do that to the real history. So the role only marks the database, and an operator rewinds it.

## Libraries

SQLite was preferred to H2 for local clusters, since a command in another process can read its file while the role writes. Flyway applies the same first migration to both databases. PostgreSQL is fed by `COPY` on one connection, because the rows and the sequence number must share a transaction.

## Speed

One PostgreSQL process takes all the rows, and is 97% busy while the role catches up. Its processor time for 1.5 million fills of 40,000 accounts, one run each on a busy machine:

| `COPY` | s |
|---|---|
| CSV, no index | 2.2 |
| Binary, no index | 1.4 |
| CSV, both indexes | 7.7 and 7.1 |
| Binary, both indexes | 8.5 |
| Binary, both indexes, each 50,000 sorted by account | 5.6 |

The guess that parsing was the cost was wrong: the indexes take two thirds, and the binary format's gain is lost in the noise. So batches stay CSV, and are sorted. The floor without indexes is 1.5 µs a row. A whole crash takes 6.2 µs a row, as the indexes grow, which is 143,000 rows a second or about 75,000 records.

The first run on real processes had a longest lag of 42 s, but proves less than it seems: that venue, laid out by `up` and without a warm-up, shed 63% of the requests and failed the benchmark, so there were only 14.3 million rows. Hence the tape in `experiments/history-work-off`.

At 40,000 requests a second with one relay, the lag grew to 7.8, 6.2 and 5.3 s in three runs while PostgreSQL was mostly idle. The role heard of the head on the link that brought its blocks, which pauses at 2 MB, and it reads only up to a checkpoint near that head. So it could take only 2 MB a second. A second relay had hidden that. It now has links of their own for the head, and the lag stayed within 2.0 s. No test covers this, since it shows only as speed.
