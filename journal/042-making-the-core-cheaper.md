# 042: The core is a quarter cheaper, and still misses its goal

**Problem.** Nineteen replicas run the core on one machine, and at peak it took 12 of 32 cores. A message cost about 1,350 ns
alone; the goal is 500. **It now costs three quarters of what it did, and the goal is still missed by a factor of two.**
Outputs, hashes and snapshots are unchanged, so the recorded histories were not recorded again.
[044](044-cursors-and-an-index-for-each-account.md) goes on from here.

**Method.** The machine was shared, and the same build varied by half from one second to the next. So each comparison loaded
several builds into one JVM and gave them the same recorded `peak` traffic in turn, 20,000 messages at a time. Two copies of
one build then usually differ by under 3%, and anything smaller than that is no finding. *Cold* sweeps 3 MB through the cache
after every 125 messages, as other processes do to a replica. Java 25, G1, huge pages. Compare only within a line.

| CPU a message, ns | Before | After |
|---|---|---|
| A million orders | 1,491; 1,486 | 1,112; 1,119 |
| The same, cold | 1,907; 1,883 | 1,452; 1,440 |
| All cached | 776; 776 | 664; 668 |

**Kept.**

| Change | Before | After |
|---|---|---|
| Rows aligned in 4 MB slabs; seal checks and an order's hash spelled out; widths as constants; reading ahead with plain arrays | 1,233 | 1,095 |
| Bounds checked once a row, not once a field | 1,113 | 1,013 |
| Chains through the rows in place of open addressing; makers read ahead; sealed ladder | 1,306 | 1,253 |
| A position's directory entry beside the head of its list of orders | 1,058 | 1,037 |
| Reading 128 requests ahead, against 32 (cold; two copies each) | 1,814; 1,683 | 1,628; 1,558 |
| Scrubbing in one loop for each table, ns a row | 23.7 | 16.0 |

Chains win by their size: a bucket is four bytes, and a session's recent references or a book's nearby prices share a line.
Unchecked access is a real risk, taken for 9%. It is confined to `Slabs`, and tests run with every access checked. Looking
for unchecked row numbers found two, a directory entry and a restored order's account; both are now checked.

Large arrays also bypass the young generation. A replay of eight million records had 4 collections of at most 28 ms, where it
had 18 of at most 35 ms. The price is that a new slab must be zeroed at once: while the books filled, the slowest batch took
2 ms in one run and 22 ms in another, against 7 ms before. We put the difference down to page faults, and did not confirm it.

**Not kept.** Some are in [experiments/core-layout](../experiments/core-layout).

| Idea | Without | With | Why not |
|---|---|---|---|
| Rows off the heap, at plain addresses | 1,013 | 936 | The best loser. Huge pages would hang on a C library setting, and a rebuilt replica would have to free its old state by hand |
| One flat array for each table, with all bounds checks | 1,113 | 1,030 | Growing copies the whole table |
| Reading ahead the instruments; the ladder's masks too | 1,037 | 1,097; 1,075 | Cold, it was within the noise either way |
| Slabs' lengths kept apart from their headers | 1,205 | 1,193 | No gain |
| Codecs on a plain byte array; new orders hashed once too | 1,100 | 1,088; 1,085 | No gain |
| Agrona's bounds checks off (cold) | 1,281 | 1,263 | No gain |
| Hashing outputs at the end of the record | 1,009; 1,009 | 1,035; 1,021 | No gain |
| Komihash for outputs | 1,009; 1,009 | 1,003; 1,006 | No gain |
| A hash of our own over padded words | 1,009; 1,009 | 973; 1,008 | Too little for a home-made hash |
| The directories' bit sets in large pages | 1,309; 1,297 | 1,364; 1,338 | Slower, and pauses were no shorter |
| More inlining; less (separate JVMs) | 874-894 | 907; 907 | No gain |

**What the rest is.** Leaving one part out, from 1,012 ns with a million orders (644 cached): seal checks 887 (580), hashing
input and output 953 (586), most of the state hash 947 (638), reading ahead 1,381 (539). In the profile, reading ahead is 29%,
nearly all of it waiting for some thirteen lines a request (counted by hand); fills are 9% and exact margin 5%. Nothing else
stands out, so reaching 500 ns would take dropping the integrity work and more, or fewer replicas on a machine.

**Wrong guesses.** We expected each instruction saved to show: taking a few hundred out of a new order changed nothing that we
could measure, and we do not know why. We also expected the slabs' headers, which all fall in one cache set, to matter.

**The benchmark** of [docs/core.md](../docs/core.md): three runs, side by side, at load averages of 23 to 49. Each figure is a
run's median. Nothing has been measured on a quiet machine.

| Case | Million messages/s | CPU a message, ns | Retained | Snapshot read, s |
|---|---|---|---|---|
| A million resting orders | 1.02, 0.83, 0.97 | 1,014, 1,180, 1,054 | 323 MB | 0.9-1.3 |
| Five million | 0.72, 0.83, 1.00 | 1,256, 1,287, 1,113 | 972 MB | 5.5-8.6 |
| 90% on one book | 0.95, 0.80, 0.97 | 1,103, 1,221, 1,043 | 297 MB | 0.9-1.8 |
| Order types shared with exchange-core | 1.09, 1.13, 1.16 | 943, 920, 865 | 327 MB | 1.5-1.9 |
| exchange-core on that traffic, one thread | 0.35, 0.41, 0.41 | 2,851, 2,565, 2,489 | | |

Alignment costs memory: a million orders took 243 MB before. Reading a snapshot took 0.7-0.9 s, so that has probably become slower.
