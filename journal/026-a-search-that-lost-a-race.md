# 026: A search that lost a race was taken for damage

**Problem.** `upgrade.toml` failed at the 39th of 41 nodes. A restarted sequencer stopped itself three seconds in, saying that a block had
been damaged in memory. The roll gave it its old build back, as it should, and no order was affected.

**Cause.** The ring of newest blocks has one writer, which does not wait for readers, so a reader's search may pass through a slot that is being
reused. Readers treat a failed search as "try the files". The thread that writes the files used the same search, and treated failure as damage,
since its own block cannot be overwritten. That had held only by luck: a binary search for a new block never came near the oldest slot. A
shortcut added for readers that are far behind (023) looked there first. A replay of small blocks reuses that slot on every append.

**Fix.** The file writer names its slot and searches for nothing. The shortcut checks that the slot was still kept after reading it. A test
that appends three million tiny blocks beside a real writer failed within 50 ms without the fix.

**What we missed.** The simulation has one thread, so it cannot see a race like this. The ring's tests had large blocks, which use up its bytes
long before its slots.
