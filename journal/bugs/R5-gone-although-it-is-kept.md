# R5, F5, K4: Clients were told that output was gone while it was on a snapshotter that was away

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
With both snapshotters stopped for a minute, a trader got `gone` and a clearing firm "no longer retained". Both are final. After a restart the same requests were served.

## Cause
`ArchiveClient` took a minute's silence for "gone". Separately, a search that met a damaged page gave up on the whole chunk, and could say "gone" of sound pages after it.

## Fix
Output is gone only when every snapshotter has said so. Otherwise the read ends with nothing, which front ends already treat as "not just now": a trader gets `try_again`, and a firm or a
subscriber waits. A search passes over a damaged page, and says "later" if its list of chunks changed under it.

## Test
`ArchiveFaultTest.nothingIsGoneWhileASnapshotterThatMayHaveItIsAway` and `aSoundPageBehindADamagedOneIsNotGone`, which both failed before. The reproductions of R5 and F5 say "gone".

## Cost
While a snapshotter is away, a client that asks for what really is gone keeps trying, until that node returns or is taken out of the cluster file.
