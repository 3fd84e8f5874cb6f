# Snapshots without a stop

**Problem.** The core stood still while every row was checked and copied. With a million accounts and sessions and two million orders, that took 312 to 766 ms of processor time in four tries. The goal was 50 ms.

| Option | |
|---|---|
| Copy with several threads | The stop would still grow with the state |
| Copy a slab before its first change | Writes are scattered, so nearly every slab would be copied within the first few thousand records. That is the same stop in pieces |
| **Keep a row's old contents before its first use, while another thread copies the slabs** | The cost follows the traffic during the copy, and not the size of the state |

Only the last was built. The stop took 0.8 to 1.2 ms, and 9.4 ms the first time, measured by [Sizes](../experiments/core-turns/lean/Sizes.java). How much the log slows trading during the copy was not measured.

The log is written when a cursor arrives on a row, so it also keeps rows that are only read. A test in each write would have cost more at all other times.

Damage in a large table is now found as the copy is written. That fails the snapshot, and the scrubber fences the replica within its 5 s.
