# 1822: Most stops of 5 ms were fresh pages

**Problem.** Once withdrawals were mended ([1820](1820-a-withdrawal-without-a-stop.md)), the list of dearest records still had a dozen of 4 to 7 ms, of any kind, and not the same in each run. Replicas on separate machines also had young collections of 12 to 40 ms.

We took the first for noise from a busy machine. Then we matched `perf` samples with the times of the long records, and each was one call of the kernel's that fills a huge page. On these virtual machines that takes 0.07 ms if the page was in use a moment ago, and 5 ms if the host has taken it back.
In the profiles of six replicas in the target's fall, the same call was 37 of the 67 samples of the collector's thread.

| Who touched the page first | Mend |
|---|---|
| A table's first two huge pages. [501](501-flat-memory.md) ordered only later ones ahead, to spare small venues | From 64 MB of state, every table that outgrows its first slab gets them ahead |
| Arrays by account that are written here and there, such as the cover's | They now grow as accounts are opened, at their end |
| The old generation of the heap: whatever a young collection promotes, transcripts, and a risk replica's arrays | `HeapPages` has the kernel fill the next 64 MB, in the background |

For the heap there were these options.

| Option | |
|---|---|
| `-XX:+AlwaysPreTouch` | The heap is a hundred times what is in use, so that takes gigabytes |
| Allocate a large array and collect it | One more full collection, and it helps only until the heap has grown past it |
| Write to the addresses, as `SpareSlabs` does | A wrong guess at the collector's layout would crash the replica |
| **`madvise` from the address of a new array that is born old** | Chosen. A wrong address does no harm, and a native call holds up no safepoint |

**Result.** On the tape of `withdrawals.toml`, records other than logins that took over 5 ms were 0, 6 and 10 in three runs before, and none in four runs after. We did not time the three mends apart, and did not measure the young collections of a real replica again.

**Cost.** A replica with over 128 MB of state keeps 64 MB more of its heap in memory, and up to 2 MB more for each table. It needs Linux 5.14, and without that nothing changes.

**Not mended.** Full collections take 60 to 170 ms. `HeapKeeper` puts them off in a rush and keeps twins apart. The output ring's pages and those of files are still fresh when they are first filled, on other threads.
