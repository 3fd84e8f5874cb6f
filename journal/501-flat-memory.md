# A replica's state lies at flat addresses

**Problem.** [310](310-where-the-gap-to-the-prototype-lies.md) found that flat memory is worth a tenth, and left it out: it needs `madvise`, which Java 17 cannot call, and freeing by hand. With a million accounts the state has 12,000 slabs.
Their directories no longer stay in the cache, and took a tenth of the profile.

**Method.** As in [502](502-what-is-left-in-the-deciding-thread.md). Each figure is the deciding thread's time against the build before, in one sitting.

| Option | `crash.toml` | `target.toml` |
|---|---|---|
| One list of lines to read ahead, for all tables, in place of twelve | 1.03 | 1.01 |
| That, with slabs of 2 MB | 0.97 | 0.93 |
| The patch of 310, which frees nothing and cannot save | 0.87 | 0.92 |
| That, with one list | 0.87 | 0.84 |
| **As built, with one list** | 0.90 | 0.90 |
| The same code with its state in the heap | 1.03 | |
| Huge pages for the small tables too, against the finished build. It would take 200 MB more | 0.98 | 1.01 |

**Two kinds of memory.** A place was already a slab and an offset. In flat memory the offset is an address and the slab is ignored, and a constant lets the compiler drop the other half. So only `Slabs`, `Words` and their nearest users know.
With flat memory alone, Java 17 would have had no huge pages, and the tests and the fuzzers, which make thousands of cores, would have run out of addresses. The price is that most tests run on the other kind. `FlatMemoryTest` compares the two, and every test with real replicas uses this one.

**Safety.** A region is 16 GB, which no index of 31 bits can leave, so no access is checked and damage still cannot crash the JVM. Addresses are never unmapped. When a state has been collected, its pages are discarded and the next state gets its addresses.
A replica already collects after it gives a core up. A third state forces a collection too, since an abandoned one no longer fills the heap.

**Three traps, seen on paper.** A page that is read ahead before it is written to would not become a huge one, so each new slab commits the next. The first touch of a huge page can take milliseconds, so the background commits it, with a compare-and-set that cannot undo a write.
And a slab that an index gives up can no longer serve another table, so a region gives its idle slabs back to the kernel once it has 16 MB of them.
