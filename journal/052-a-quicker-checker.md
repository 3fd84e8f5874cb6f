# 052: A quicker checker, with a model that is still plain

**Problem.** The checker took about two minutes after a run of `peak`, which limits how many runs can be made. The aim was a third
of that. **We got about 0.65**, on a shorter run; the full `peak` was not timed again.

The figures are from replaying the evidence of one 25 s run at up to 300,000 messages a second: 7.2 million records, 13 recordings,
32 cores. The machine was busy with other work (load 7 to 26), and one build varied by a fifth from one replay to the next.

| Step | Model, s | Recordings, s |
|---|---|---|
| Before | 19.6 | 4.5 |
| Arrays by ID, no list of orders in a position, reading ahead, digests on five threads, compressed references | 12.3, 14.3 | 3.1, 4.2 |
| Positions made sixteen at a time; batches of 8 MB between the threads | 9.8, 11.2 | 3.5, 3.9 |
| The first and the last side by side, with the flags that the launcher now gives | 19.4 against 10.5 | 3.5 against 4.2 |

**Where the time was.** The model is one thread with a flat profile, and waits for memory. `ReadAhead` looks at the sessions,
orders and levels of the next 64 requests, one step for all of them at a time, so that the waits overlap. It only reads, and the
differential test runs without it. Summing margin took 3.7 s, and 1.5 to 2.4 once an account's positions lay side by side. Every sum is still
made afresh.

**Not done** (reasoned).

| Option | Why not |
|---|---|
| A model for each group of books | Margin ties every book to every other through the accounts |
| Several models, each summing margin for some accounts | Each must wait for the others' answers, record by record |
| Several models, each starting from one of the core's snapshots | The model would have to know the core's state, and take it on trust |
| Cached margin | That is the cleverness which the model is there to check |
| Judge the recordings while the model runs | It saves the second column at best, and judges could no longer tell "never" from "not yet" |

**What failed.** Judging the recordings got no quicker: each of eight shares still decodes the whole of the feeds' recording. A young generation of 256 MB, to stay in the cache, spent 1.9 s collecting and gained nothing.

Compact object headers (JDK 25) were switched on for the run's own process and taken off again. With them, one run opened every session
after the 12,847th with a credential that did not match its password. We suspect compiled code, and have not shown it: two smaller runs with the
flag passed, and so did loops that only make credentials.
