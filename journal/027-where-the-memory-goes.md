# 027: Where a replica's memory goes

**Problem.** Replicas gained 3 to 9 MB a minute, and nobody knew where that ended (095). We guessed at garbage waiting for a
full collection. For most roles that was a fifth of it.

**Method.** Ten minutes at 40,000 a second, with 20,000 accounts and sessions and a million resting orders, on six processors. Each
minute we read `smaps`, and took class histograms without collecting; once, 45 s of allocation samples. (That run had late outcomes: we
started a second cluster on the same processors.) Mapped files stayed at 66 MB after the first minute of trading. Native memory stayed
at 100 to 130 MB, but for one step of 20 in a gateway while it was starved. All the steady growth was heap:

| MB a minute | Who | What | Where it ends |
|---|---|---|---|
| 3.2 | Every replica | The core's slabs | See below |
| 5 to 6 | Snapshotters | A new 1 MB buffer for each check of a snapshot, born old | Fixed: 8 KB, born young |
| 0.7 | All, relays too | Three buffers for each connection to the admin port, 16 bytes over the size that is born old | Fixed: that size is now 16 KB |
| 0.5 | Risk | Promoted by a young collection every 5 s, since `LargestTotal` made 2.3 MB of views a second | It now looks at a fixed number of totals a second |
| 1 or 2 | Gateways | Closed connections, at ten reconnects a second, and a pool of batches filling to its 8 MB | The pool is bounded; the rest is collected, as below |

In 44 s of a small venue a relay's old generation then gained nothing instead of 508 KB, and a risk replica's 126 instead of 960.
**The long run was not repeated.**

## The core grows because accounts gather positions

`StateGrowth` feeds one core the benchmark's traffic. Balances, sessions and orders stay as they are. But traders pick books at random,
and a position stays until it is flat, so every account ends up with one in each of the 200 perpetuals.

| Million messages | 0 | 4 | 16 | 32 | 64 | 160 | 320 | 640 | Limit |
|---|---|---|---|---|---|---|---|---|---|
| Positions, thousands | 261 | 329 | 495 | 677 | 962 | | | | 4,000 |
| State, MB | 233 | 246 | 264 | 284 | 307 | | | | About 500 (reasoned) |
| A twentieth of the venue, at a twentieth of the messages: positions × 20 | 278 | | | | | 1,554 | 2,144 | 2,785 | 4,000 |

A position takes 64 bytes. The other 30 MB came early, and are high-water marks, we think of the accounts' order indexes: in the small
venue all later growth is positions. This is traders' property, not a leak, and no more can exist than accounts times perpetuals. With
20 accounts and 4 books, `StateGrowthTest` sees a million messages take no more memory.

**It costs time too.** An account near its margin limit has all its positions visited. As the small venue's positions went from a
quarter to over half of the limit, `Margin.exact` went from 16% of the core's time to 30%. No benchmark of a minute shows that.

## Garbage that is left

Whatever is alive at a young collection is promoted, so some garbage always gathers. It used to stay until the heap's 4 GB were full:
days for a gateway, and then a collection that must walk over all of it (reasoned).

| Option | |
|---|---|
| G1 or ZGC | Worse pauses, or a slower core (006, 033) |
| Let objects age before promotion | Copies them more often, and a connection outlives any age |
| A smaller heap | The same pause when it is full, but a state that outgrows it ends the process |
| **Collect when the heap has grown by 192 to 248 MB more than the state has** | The figure depends on the node's ID, so that twins do not stop together |

`HeapKeeper` does the last. The one such pause that we saw took 71 ms, in a snapshotter. A gateway should have one every few hours at ten
reconnects a second, and a witness hardly ever (reasoned).

## A fenced core

A full collection alone frees the old core but keeps its pages. The serial collector gives pages back only by shrinking, never below
`-Xms`, and grows only in a full collection, which is why `-Xms` was 4 GB. Now the heap starts at 32 MB, and is told to keep 99% free. To give
memory back, `SerialHeap` lowers that, collects, raises it and collects again. Slabs outside the heap could simply be freed, but then a stale
reference would read freed memory; reusing the old core's slabs would bound the loss and return nothing.

The same is done once at the start, which drops the warm-up's scratch venue. Two roles would have kept their old core until they next opened,
through what they had registered on the admin port; `FencedMemoryTest` now fences one of each role.

| Resident MB, a million orders, one run each | Before | After | Once fenced, before | After | The pause, ms |
|---|---|---|---|---|---|
| Matching | 603 | 538 | 1,027 | 569 | 248 |
| Market data | 767 | 673 | 1,190 | 716 | 199 |
| Gateway | 854 | 744 | 1,259 | 774 | 184 |

Both runs fenced all three at once on six processors, and both had late outcomes while 10,000 sessions moved: the worst took 16.5 s before, and 6.4 s
after, when no fenced replica had yet collected.

**What it costs.** Two cores are still held until the evidence is saved. If the replica is live by then, as these were, it pauses while serving. We did
not make it wait, since it may be the last of its role. At peak the evidence should be done first (025), but that was not measured.
