# R23: Output was `gone` although the stream still had its records

Status: fixed.

Found by: a model's test of the cluster and the core, on real processes.

## How it showed

A seller was filled while it was away. Then a bit flipped in one snapshotter's archive and the other's disk was replaced, or both disks were lost one after the other. The seller was told `gone`, although every relay held the whole stream.
Losing both disks at once, which is worse, lost nothing.

## Cause

A gap was only ever copied from another snapshotter. A replay skipped all output before the archive's end, a search took a gap for `gone`, and history was released up to the archive's end whatever gaps lay before it.

## Fix

A core writes the output of every gap that it passes. If no other snapshotter has a sound copy, and the stream and a snapshot reach back far enough, the snapshotter starts its core again before the gap (`ArchiveReplay`).
Until the gap is filled it does not say `gone`, and no history from the gap on is released. It goes back only while the witnesses agree with it, since its core may otherwise be the last copy of the state, and while the other snapshotters are current.
A snapshotter keeps its oldest snapshot until the stream has really left it behind, since history may stay long after it could go.
This also mends the archive of a cluster with one snapshotter. An archive now remembers what it has dropped on purpose (`GivenUp`), or every restart would replay that.

## Test

`ArchiveGapTest`, whose four cases for this were seen to fail first in both layouts, and `ArchiveFaultTest.norWhileAReplayCanStillMakeIt`. The two reported cases now give the seller its fill.

## Cost

The snapshotter replays from the gap to the head, and in the compact layout only one risk replica serves meanwhile. The stream grows until then, and what really is gone is refused only afterwards.
A gap that no replay gets past, as when the binary lacks its rules, holds history back until the other snapshotter has filled it. Output that is made again counts as undelivered, so on a disk that is short of room it pushes out older output by
[K5](K5-undelivered-output-was-dropped-by-size.md)'s rule.

## Review

When the simulation's timing changed, `ArchiveGapTest.soIsWhatBothLackAndOnlyOneGoesBackForIt` found that both snapshotters could go back for one gap, a second apart. Their turns were 3 s apart, but one may begin to count 2 s later,
and the other looks for its result only every 2 s. They are now 6 s apart, so the second waits 3 s longer for a replay of its own.
