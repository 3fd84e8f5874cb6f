# R7: With many chunks in the archive, a trader that had been away could never resume

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
With 150,000 chunks that lacked its stream, a trader could not log in, and neither snapshotter delivered one answer.

## Cause
A search opened every chunk that lacked the stream. The client hung up after 2 s and asked again from the start, while the abandoned search ran on.

## Fix
Each chunk lists its streams, and `StreamIndex` keeps one set in memory for every 64 chunks, filled in the background after a start. Heartbeats count the chunks that a search has opened, and the client
hangs up only when that count stands still for 2 s. A search ends when its link closes, and answers with what it has once it has opened 256 more chunks.

## Test
`ArchiveFaultTest.aSearchDoesNotOpenTheChunksOfALongAbsence`, which failed before, and `aSearchIsWaitedForWhileItGetsOn`. The reproduction says "gone".

## Cost
The chunk format is now MRA2. With 60,000 sessions, a snapshotter needs about 23 KB of heap for every 64 chunks, and about 100 bytes for each.
