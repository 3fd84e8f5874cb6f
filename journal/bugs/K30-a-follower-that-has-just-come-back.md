# K30: If the leader dies just after a follower has come back, orders wait until that follower has caught up

Status: open.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The follower needs about a second for each minute that it was away, so the wait can pass 2 s.

## Cause

A Raft follower acknowledges an entry only after all before it. With the leader gone it is one of the only two disks, so the next order waits for its whole backlog.

## Fix

None has been written, and it is not shown that none is possible. Two were thought through.

- Letting the follower acknowledge new entries across a gap needs another rule for elections than Raft's.
- It could skip to the survivor's newest checkpoint, as it does when the log no longer reaches it, which would bound the entries that it needs by `2 × segment_mb`. That is safe, since the dead leader and the survivor both have what it skips. But relays take a block only when two sequencers have made it, and a member makes none until its stream reaches the checkpoint. Fetching that stream is slower than fetching the log. So this fix needs stream files that can have a hole and fill it later, which they cannot.

A follower that takes a checkpoint used to free its old log before it answered again, which took so long that the leader stepped down. It now keeps those files as spares. After 20 s away at 300,000 a second,
[the rig's](../../experiments/sequence-path) `behind` had waits of 2.4, 2.8 and 2.4 s with one election, in turns with 3.3 and 3.2 s and two elections before. What is left is the fetch of the stream, at about three quarters of `history_mb_per_s`.

A third was tried: a member that takes a checkpoint fetches only its last block, and the older stream later, as a wiped one does. That removes the long fetch, but it has to drop the stream that it has, just when one other copy is left.
`RejoinTest.damagedFilesAreReplacedFromPeers` failed for the missing history. The test below failed as before, since a follower that the log still reaches takes no checkpoint.

Until it has caught up it is not ready, so `ready-to-stop` keeps a planned stop out of that time, and five sequencers have another spare.

Having the leader admit less while a follower catches up was considered too, and not built. It would shorten the time of risk, but not the wait, since in the failing test the leader is dead before the follower has been sent anything.

## Test

`NoSpareTest.theLeaderDiesJustAsAFollowerComesBack` is expected to fail.
On real processes, with five sequencers, five witnesses and 5,000 orders a second, the leader was killed as a follower woke 75,000 records behind. A second trader's longest waits in three tries were 0.61, 0.50 and 0.11 s, on busy processors.

## Cost

None.

## Still open

If the leader of three sequencers dies while a follower that was away is still catching up, orders wait until it has, about a second for each two million records that it missed (`NoSpareTest.theLeaderDiesJustAsAFollowerComesBack`).
