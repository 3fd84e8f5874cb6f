# 007: What may be forgotten, and who says so

**Problem.** The stream grows by 16 MB a second at peak on five disks, so history must go. But the sequence is the one thing that
cannot be recomputed, the sequencers that hold it know nothing of snapshots, and a snapshot made by a replica that had already
diverged would turn a passing fault into the venue's permanent state.

**Options** (reasoned).

| Who decides | Trouble |
|---|---|
| Each keeper of the stream, by size or age | Drops history while the snapshotters are down, and nothing can ever be rebuilt |
| Snapshotters tell each keeper directly | A keeper that was away must be told again, and copies of the stream start in different places |
| **Snapshotters sequence it**; each block's header carries the current bound | Needs one more kind of input in the sequencer |

**Choice.** The last, with a deliberately slow rule: history goes only before a snapshot that two snapshotters hold *and* that has a
newer one which two hold. One lost disk together with one unreadable snapshot then still leaves a way back. The price is that the
stream grows for as long as a snapshotter is missing. We took a full disk, which stops the venue, over a lost history.
[115](115-stand-ins-for-a-snapshotter.md) later removed that price.

A snapshot is a draft until the witnesses have certified its number. Since the chain covers the state hash, and loading recomputes
that hash, a published snapshot is the certified state or fails to load.

**How many to keep.** Keeping all those inside a long retention window is unbounded, and keeping only the newest few leaves none old
enough to stand for the window's start, so nothing would ever be dropped. `Retention` keeps eight and thins them where they are
densest. In its test the history kept stays between one and two windows.

**A fenced replica's first wrong number.** Attestations are samples, so a mismatch says only "at or before here". Sending every
chain value would be 2.4 MB a second to every machine. Instead each replica remembers its last four million, and the fenced one
asks an accuser for the range since it was last certified.

**What we got wrong.** The evidence that a fenced replica writes went through the core's ordinary, checked walk of its state, so it
stopped at the very record that was damaged. The first test that compared the evidence with a replay showed everything after that
record as missing. The dump now reads rows without checking them.
