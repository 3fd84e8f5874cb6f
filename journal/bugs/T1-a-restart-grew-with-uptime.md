# T1: A restart took longer, the longer the venue had run

Status: fixed.

Found by: running a venue with default retention, and many small chunks to stand for weeks.

## How it showed

A snapshotter read 144 GB to judge 106 MB. Meanwhile it answered no peer, so the witnesses found no snapshot and replayed the whole stream.

## Cause

Each chunk was held against the stream, and each time a stream file was read from its beginning. The benchmark's short retention hid it.

## Fix

Files are [judged by timeline](../226-judging-files-by-timeline.md), and a chunk by its name alone.

## Test

`LargeArchiveTest.aStartJudgesEveryChunkAndOpensNone`, whose 5,000 chunks are empty files. The code that read the stream is deleted. `OtherHistoryTest` shows that foreign files are still found.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A start still lists the archive's directory.
