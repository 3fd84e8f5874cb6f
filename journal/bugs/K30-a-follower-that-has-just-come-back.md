# K30: If the leader dies just after a follower has come back, orders wait until that follower has caught up

Status: open.

## How it showed

The follower needs about a second for each minute that it was away, so the wait can pass 2 s.

## Cause

A Raft follower acknowledges an entry only after all before it. With the leader gone it is one of the only two disks, so the next order waits for its whole backlog.

## Fix

None. Letting it acknowledge new entries across a gap would leave the gap's orders on one living disk, and needs another rule for elections than Raft's. Until it has caught up it is not ready, so `ready-to-stop` keeps a planned stop out of that time, and five sequencers have another spare.

## Test

`NoSpareTest.theLeaderDiesJustAsAFollowerComesBack` is expected to fail.

## Cost

None.

## Still open

If the leader of three sequencers dies while a follower that was away is still catching up, orders wait until it has, about a second for each minute that it was away (`NoSpareTest.theLeaderDiesJustAsAFollowerComesBack`).
