# C9: The archive lost the output just before each snapshot marker

Status: fixed. No release had it.

Found by: the outsider, at a66df77c.

## How it showed

Clients were told that old responses, reports and market data were gone. Once, a snapshotter fenced itself because its archive's batch failed its checksum.

## Cause

[The core's outputs are now published after they are decided](../280-a-leaner-core.md), up to a cycle later. At a marker the archive ended its chunks at once, and then dropped the late outputs as if they were a replay. It also raced the second thread. We had allowed for chunks that end by size or at a gap, and overlooked the third way. The change landed without the simulation having run on it.

## Fix

`Follower` publishes everything before it tells the archive of a marker.

## Test

`FollowerTest.theArchiveGetsEveryResponseOfTheCyclesInWhichItsChunksEnd` failed without the fix.
