# R24: With one snapshotter away, history was dropped behind a single copy of its output

Status: fixed.

Found by: a model's test of the cluster and the core, on real processes.

## How it showed

One snapshotter was down with its disk intact. After five minutes the other released history that only its own archive covered, and then lost its disk. A seller who had been away was told that its fill was `gone`.

## Cause

A stand-in holds the second copy of snapshots, but not of output, and only snapshots were counted.

## Fix

A snapshotter releases history only as far as its own archive and another's are whole. With `drop_unarchived_history`, its own is enough while a disk on its machine has less room than `output_reserve_mb`.
This is the choice that [K20](K20-the-stream-grows-without-snapshotters.md) made for two absent snapshotters. A stand-in that copied the archive too would keep the stream short, but it would have to thin, expire and serve it, and so be a third snapshotter.
A cluster file can name one.

## Test

`ArchiveGapTest.oneDiskMayBeLostAfterTheOtherSnapshotterHasLongBeenAway`, of which three runs in four were seen to fail first. Two tests pinned the dropping, in the simulation's `SnapshotTurnsTest` and in `ArchivedOutputTest`.
They now have that setting and a disk that is short of room, and demand what they did before.

## Cost

While one of two snapshotters is away, the stream outgrows `retain_mb`, by 16 MB a second at peak. If nobody brings it back, replaces it or takes it out of the cluster file, a disk fills and its sequencer or relay stops, as in K20.
`NodeNotReady` and `DiskNearlyFull` come first. A snapshotter that comes back replays all that it missed.
