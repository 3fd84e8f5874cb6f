# 018: Damage that passes for a torn write loses an order only on a majority

**Problem.** Damage to the last 250 ms of log before a power cut can look like a torn write (014). We had not said which schedules then
lose an acknowledged order. If one such disk were enough, it would be a bug.

**It is an old disk, 250 ms old.** The member has a prefix of its log, its term and its vote, and does not know of any loss. The guard assumes just
that of every start (011). So the member neither votes nor stands until one of two surveys is conclusive.

- A sitting leader has answered, with enough others to show that it is the newest. It holds every committed entry.
- *Every* member has answered. Then one surviving copy anywhere sets the floor, and no log without the entry gets a vote.

An entry is therefore lost only if **every** member that fsynced it has lost it, and those are a majority. If a majority knows of its loss the
cluster waits. What remains, among three:

| One holder | The other | The third lacks the entry | Result |
|---|---|---|---|
| Hidden damage | Intact | Yes | Nothing is lost |
| Hidden damage | Down | Yes | It waits |
| Hidden damage | Hidden damage, or an old disk | Yes | **Lost** |
| Hidden damage | Wiped, or damaged visibly | Yes | **Lost**: the other two count as an intact majority |
| Any loss | Any loss | No | Nothing is lost |

The fourth row is the one to know: only one disk need deceive, if the same power cut destroys another. The third member lacks an entry
only if it was down or behind, as the slowest usually is by an entry or two.

**Checked.** `RejoinGuardTest` tries every combination of kept, never held, lost knowingly and lost unawares, for three and for five, and finds
exactly this boundary. `DamagedLogTest` hides damage on the leader or the follower of real members, beside a laggard. Both fail if the guard makes do with a
majority's answers. No real power was cut.

**Can it be closed?** (Reasoned.) A disk that tore a write which was never acknowledged, and one that lost a write which was, can hold the same bytes.
Only something made durable between the fsync and the acknowledgement tells them apart.

| Option | Why not |
|---|---|
| A second fsync | On every order's path |
| Force the mark more often | Narrows the window and never closes it, with more fsyncs beside the log's |
| After a power cut, wait for an operator if any member has lost data | Closes the fourth row only. One dead disk after a power cut is the case that three sequencers are bought for |
| Ask the relays how far the stream went | They fsync later than the mark does, so it helps only if they kept their power, and then the venue's start would depend on them. Such a relay already halts when the sequencers contradict it |

We stated the limit instead, and took the second fsync later, in [765](765-what-shows-that-records-are-gone.md).
