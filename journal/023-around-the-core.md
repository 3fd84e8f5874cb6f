# 023: What a replica spends around its core

**Problem.** At peak one machine is short of processor (006), and a fifth of a gateway's replica thread went to things other than
the core. We guessed at five: retained output, tailing, the history of hashes, scrubbing and empty polls.

**Method.** `peak.toml`, shortened, on an otherwise idle machine; 5 s of async-profiler on one node of each role, once before and
once or twice after. The figures are shares of the thread, which was 55-70% busy. A point either way is noise.

| | Before | After |
|---|---|---|
| Retained output, gateway | 12.8% | 9.3%, 8.7% |
| Retained output, market data | 12.4% | 7.7% |
| Tailing the relays, any role | 1-2% | 1-1.5% |
| Scrubbing | 0.5-2.6% | not changed |
| The history of hashes, with the rest of `Follower` | about 1% | not changed |
| Writing FIX digits, drop copy | 3.5%, 4.6% | 3.6% |
| `Numbering`, in processors on each sequencer | 0.087 | 0.054 |
| Writing the archive, in processors on both snapshotters | 0.65 | 0.43, 0.45 |

So four of the five guesses were wrong: a risk replica, which retains nothing, is 93% core. What is dear is always a wait for memory,
because the core's rows push everything else out of the cache between one message and the next.

**Retained output** waited twice for each message: to read the entry that it was about to overwrite, and to read the stream's place in
the index. Now it forgets 16 KB at a time, from a note of where each page ends. Taking a message only appends. The index is brought up to
date once a cycle, in a loop short enough for the waits to overlap, which also fetches the lines that the next cycle will write. Every
check is as it was.

| Other ways (reasoned) | Why not |
|---|---|
| No index; scan for a session's messages | Up to a million entries for each of 10,000 sessions that move at once |
| Index only when somebody reads | The same work, in one stall, just when a gateway has died |
| Retain only a gateway's own sessions | Every moved session would read from the archive, and force it to write early |

It is not free, and will not be: each gateway still writes, and checksums twice, the whole venue's responses.

**The sequencer** found a session through a hash table of megabytes, and then waited again for its row. It now uses an array by
session ID, and touches a batch's rows before it numbers them. Its stream thread as a whole went only from 0.48 to 0.36-0.39 processors
for the three, since the rest is system calls, one set for each block.

**The archive** gathers 64 messages' lines before it copies them. Half of what remains is LZ4. Its acceleration setting did nothing
for real pages: 484 MB/s and 37% of the size at the default, 495 and 39% at 8, 632 and 52% at 32.

**Garbage,** in MB/s at peak, from allocation samples.

| | Before | After | What is left |
|---|---|---|---|
| Matching, risk, market data, drop copy, relay | 0.01-0.03 | the same | The admin port, when it is polled |
| A gateway's replica thread | 0.7 | 0.2 | Batches for the desk growing to size |
| Snapshotter | 5.0 | 0.6 | The sort's scratch arrays |
| Leading sequencer | 67 | 35 | The entries, which Ratis keeps (17), and Ratis's own objects |
| Following sequencer | 26-28 | 30 | The same |

Besides this, every core took one new 4 MB slab in the 5 s, which is state and not garbage. We had expected status updates and iterators;
there were none to find. The snapshotter's garbage was worse than it looks. It was buffers for reading the archive, each large enough
to be allocated straight in the old generation, which is collected only at 4 GB. That is the likely cause of the 4.3 GB once seen under
overload, when many clients replay. Readers, writers and the server of snapshots now keep their buffers. With
`recent_output_mb` at 8, 300 reconnects a second and a gateway fenced, so that the archive was much read, a snapshotter peaked at 0.9 GB.
We did not repeat the overload itself.

**Idle.** With a million orders and nothing but prices and one order a second, gateways' and witnesses' threads used 16% of a processor,
because any request kept them on 50 µs naps for half a second. Naps now lengthen after 5 ms of silence, up to 1 ms on the order path and
2 ms off it. An order that ends a lull can so wait up to 1 ms more for the witnesses, and as much for its gateway.
Those threads now use 8.5% under the harness's price feed, which is still over the goal of 5%, and the other replicas 3 to 5%. In the
small venue of `meridian up`, with its own feed, they use 3% and the others 2%. A gateway's socket thread is not in these figures.
