# 051: Whole messages from clients, digests from the model

**Problem.** At peak, clients send and receive about a million messages a second, and `catchup` sequences 180 million. The
checker must compare all of it without disturbing the sequencers' fsync, and history may be gone before the run ends.

All figures are from one synthetic run shaped like `peak`: 25 million records, 81 million client events, 60,000 sessions,
1.6 million resting orders, six cores. The machine was busy with other work (load 11 to 40), so times are rough.

**Recording.**

| Option | Bytes an event | |
|---|---|---|
| Raw messages | about 75 (reasoned) | 75 MB/s of writeback |
| Digests and a few fields | about 14 (reasoned) | Books, executions and switches could not be rebuilt from clients' data |
| **Only the bytes that differ from the last event of its kind** | **25** | Lossless; about 85 ns to write a feed message, 115 ns to read it |

The disk write is on another thread, because a load thread that waits for the disk reports that as the venue's latency.

**The model's side** keeps eight bytes a message: the record's number and a 27-bit digest, in a scratch file chunked by
stream. So the model can run before the recordings exist, any message is found by stream and number, and the recordings
are judged in parallel. The price is that a violation shows what was received and from which record, but not the expected
bytes; replaying that record gives them.

**Speed.** The model is one thread and waits for memory: its profile is flat, apart from a quarter spent summing margin.

| Step | Seconds for 25 million records |
|---|---|
| Linked hash sets for levels and positions, boxed keys | 155, 178 |
| Transparent huge pages | 128 |
| Levels linked through their orders, primitive keys, digests on a second thread | 77 |

Judging the recordings then took 14 to 21 s, and the heap held 1.1 GB after feeding.

**Wrong guess.** We reckoned on 1.5 µs a record with plain collections, and measured 6. We stopped at 3: caching margins
would be next, and that is the very cleverness that the model is there to check. At this pace `catchup`'s 180 million records
take about nine minutes (extrapolated), part of it while history is still being sequenced.
