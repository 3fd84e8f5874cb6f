# 1840: The history in a crash

## Problem

Release 0.6.0 wrote about 80,000 requests a second of a crash, so the back office's stream and traders' fills were a minute late. The aim was 300,000, with users' SQL no slower.

The fall of `crash.toml` has 1.22 fills a request, and 1.74 in its first nine seconds. A fill is a row and, on average, four entries in indexes.

## Where the time went, and the limit

These are the first nine seconds on eight processors of a Zen 3, for the role and PostgreSQL 15 together.

| For a request | Before, at d617d6c8e | Now, at 5fe3fabb1 | What it allows now |
|---|---|---|---|
| The role's thread: the core, and making rows | 4.6 to 7.2 µs | 4.6 to 4.8 | 210,000 a second. Over the whole fall it takes 2.2 to 3.8 µs |
| Sorting, packing and encoding | 2.7 to 3.8 | 2.0 to 2.2 | |
| PostgreSQL | 28 to 40 | 28 to 32 | All three over eight processors allow about 225,000 |
| Processors in use | 2.7 to 2.9 | 5.7 to 5.9 | |
| Bytes of WAL | 1,006 | 981 | 295 MB a second at 300,000 |

So most of the processors stood idle, and the gain is that of using them. A row is no cheaper for the server than it was.

With parts of the schema dropped, on a busy Zen 5 and in one run each, the server took 5.8 µs a request for the packs and the fills' rows with no index. The key added 3.9, the index by record 3.9, that by order 3.6 and that of makers 2.3.
With all five indexes it took 19 on one connection, and 21 to 27 on four. A profile is flat: comparing keys has 14%, light locks 10%, and the kernel 20%, mostly for fresh pages.

## What was done, and what each step gained

The single steps were timed on a Zen 5 that others were using, where two runs of one build differed by up to a fifth.

| Step | By itself |
|---|---|
| Each piece of 4,000 rows is committed by itself | 80,000 to 90,000 a second became 162,000 to 164,000, on five processors and without the core |
| Up to twelve connections take the next piece when they are free, in place of four equal shares | Not timed alone. It needs more processors than those five to show |
| Binary `COPY` | The writer's 2.7 to 4.3 µs became 2.1 to 2.5. The server's time did not change |
| Totals are asked for only if the batch does not show that the order has few fills, and in one exchange | They had kept all connections waiting for 41 to 77 ms a batch, even in one exchange |
| The role reads ahead, as a replica does | Its thread alone: 5.4 µs became 4.7, side by side, once |
| It uses `decide`, since its rows are certified anyway, and its rows are never copied to grow | 4.7 became 4.1, likewise |
| Its state lies outside the heap | 4.1 became 2.9, likewise |
| Written rows give their memory to later ones | The collector had stopped the process for 9 to 20% of a crash. The rest was not measured |

**The commits were the surprise.** With the default 16 MB of WAL buffers, over half of all samples found a connection waiting for the lock `WALWrite`. The server's writer of the log sleeps for 200 ms unless a commit wakes it, and a crash fills those buffers in 55.
`wal_buffers=256MB` or `wal_writer_delay=10ms` did as well as the commits, but those need no setting. Each piece checks the batch's transaction under the shared lock, so [the argument of 1321](1321-one-batch-on-several-connections.md) holds for each.

**Beside the database, the role's thread lost most of its gain in the first seconds.** One run there without reading ahead and with the state in the heap took 4.1 µs, against 3.6 to 4.4. We suspect the shared cache, and have not shown it. On calm traffic it went from 3.3 to 3.6 µs to 1.9.

## Measured

A machine of 32 processors that ran nothing else, with Zen 3. Its host's other tenants changed the cost of a request by half within minutes. The command was
`TAPE=... WAL=32GB taskset -c 0-7 experiments/history-writer/run BUILD workloads/crash.toml 0 -Dfrom=3400000 -Dto=6000000`, or `-Dto=17100000 -Dpace=true` for the whole fall at its own pace.

| Scene | Processors | Thousands a second | Worst lag, s | Withheld by the host, s |
|---|---|---|---|---|
| The first nine seconds, before | 8 | 70, 82, 52 | | 0, 0, 30 |
| The same now, in turns with those | 8 | 169, 154, 158 | | 0, 0, 0 |
| The same | 16 | 140 | | 8 |
| The whole fall | 8 | 288 | 5.3, and 2.0 at its end | 0 |
| The whole fall | 16 | 277, 294, 237 | 4.9, 2.3, 13.7 | 0, 16, 43 |
| The whole fall, with `max_wal_size` at 8 GB | 16 | 209 | 20.1 | 67 |
| The same with eight connections, before rows gave their memory back | 8; 16 | 211; 250 | 19.5; 10.7 | 0; 0 |

The lag runs from a batch's last record to its commit, and the real role adds up to a second for certification. Each run with 8 GB lost 5 to 7 s within one tenth of the fall, and wrote a sixth more WAL. That fits a checkpoint, after which every account's pages are logged whole, so the manual now asks for 32 GB.

Old and new builds wrote the same rows, by count and hash of six tables, for 7.6 million rows of the crash and 1.8 million of `small.toml` with tags.
[The drill of kills](../experiments/history-writer/Kills.java) passed with seed 1, through 16 kills of writers, 11 of the server, 2 of its processes and 11 of connections. [A trading venue](../experiments/history-writer/roll) went from 0.6.0 to this build, back, forward and to version 7, with no difference at any step. No table, view or index has changed.

Other traffic and the reads were timed on five processors of the busy Zen 5. In three runs each, in turns, `calm.toml` went from 210,000 to 244,000 a second to 300,000 to 352,000. `small.toml` with tags went from 205,000 to 228,000 to 273,000 to 304,000. `peak.toml` and `spot.toml` were not run again.

| Median read in ms, four times each, by the build that wrote the rows | 1.8 million rows: before; now | About 6.5 million: before; now |
|---|---|---|
| 50 ended orders of an ordinary account | 16 to 18; 15 to 17 | 11 to 16; 11 to 15 |
| The same of the busiest | 38 to 49; 37 to 48 | 28 to 48; 37 to 42 |
| 50 fills | 1.1 to 1.3; 1.1 to 1.6 | 0.8 to 0.9; 0.8 to 1.1 |
| 50 entries of the ledger | 3.6 to 5.1; 3.8 to 5.0 | 2.1 to 3.5; 2.2 to 3.7 |

Those tables had been vacuumed. Straight after the writing, the busiest account's pages in the smaller database took about a quarter longer than before in three runs each, which we did not explain. The back office's stream was not timed.

## What lost

Each ran side by side with the plain order, once. Figures are the server's µs for a request.

| Idea | Without; with |
|---|---|
| [Sharing fills out by record](../experiments/history-row-orders/orders.patch), which 1320 proposed, in 4 ranges | 22.7; 22.7 |
| The same in 32 | 22.2; 24.1 |
| Takers in the order of their records | 21.3; 21.9 |
| No deduplication in the index by record | 21.6; 22.9 |
| Pieces of 16,000 rows | 24.4; 24.3 |
| One connection in place of four, which bounds what contention costs | 20.1; 18.3 |

Batches of two seconds gained 3 to 6% in turns, which is within the noise. These were only counted, and not built:

- **Packs of fills.** No condition on an unpacked column reaches an index, so one view cannot serve both `account_id` and `sequence`. Users' SQL would lose one of them.
- **One row for a taker's fills of one record,** which share every key. They come in fives, so it would save about a quarter of the server's time. `fills` could no longer be updated or indexed by its users.
- **A table for each batch, with indexes built in bulk.** It might take 9 µs, but every read would plan over 90 tables after a crash.

## What stands in the way

- **The first seconds of a fall are still written at about half their pace.** The history then catches up, so it is seconds late and not a minute. It does not keep up with the target's 600,000.
- **The role's thread comes next.** Publishing and making rows are 30% of it, and could go to another thread if that were told each session's account beforehand.
- **After that, only fewer entries in indexes would help.** Huge pages for the server were not tried.
- **The largest database had 33 million rows.** One whose accounts' newest pages are not in memory will be slower.
