# K3: Nothing looked for damage in stored history, and a damaged chunk was never mended

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed
By reading. Copies could rot one by one, and the first sign would be that the last was needed.

## Cause
A stream file was fetched again only when a read of it failed. A damaged chunk of output was only reported.

## Fix
Every sequencer and relay reads its segments in the background (`SegmentScrub`) and hands what fails to the repair that was already there. Every snapshotter does the same with its chunks (`ArchiveUpkeep`). A chunk that is damaged,
unreadable or missing counts as a gap, which `ArchiveRefill` fills from the other snapshotter, and its sound pages are served meanwhile. Both go at `scrub_mb_per_s`, so a pass over the default 64 GB takes under five hours.

`stream-archive/` is checked as well (`ArchiveScrub`), and at first its damage was only reported. After a review it is mended too: `ArchiveRepair` fetches the file from the other nodes' archives or logs, and `ArchiveRebuild` takes the copy only if it ends in the digest that the next file starts from. So the newest file waits until it has a successor, and a hole of more than about three files, which is history that the node never had or that was taken away, is only reported. At first the old file was copied aside, so one with a bad sector, which cannot be read, was never replaced. It is now given a second name. And the digest was taken only from the next file's header, which nothing mends; that file's first block now stands in for a damaged one. Reads go through the page cache, so rot beneath a cached page is seen only once that page has left it.

## Test
`ScrubTest` and `ArchiveFaultTest.aChunkThatNobodyReadsIsMendedBeforeTheOtherCopyIsLost`, which all failed before, and `ArchiveRebuildTest`, whose unreadable file failed with the copy. So did `ScrubTest.aDamagedHeaderDoesNotKeepTheFileBeforeItFromBeingMended`. There is no reproduction.

## Cost
Up to 4 MB/s of reads for each of a node's stores, by default. Nodes have a new question for each other's stream ports. A mended file's old bytes are kept beside it.
