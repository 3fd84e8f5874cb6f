# X28: A relay deleted the shared memory of a living one

Status: fixed.

Found by: a build beside other work ([681](../681-a-build-beside-other-work.md)).

## How it showed

A relay that started deleted the files in `/dev/shm` of a process in another PID namespace.

## Cause

It took a file for an orphan if the process ID in its name was not visible, or if its directory had the same path.

## Fix

Each relay keeps a file beside its memory locked for life (`LiveFileLock`), and only memory whose lock is free is deleted. The lock is on a file of its own, because a reader in the same process would release it by closing the memory's.
A first version also tried the locks of its own process, which broke `PlantedBugsTest`, whose relays run under several class loaders. Those files are now passed over.

## Test

`RelayRestartTest.theMemoryOfALivingRelayIsLeftAlone` has two relays with one path in one process. `thatOfADeadOneGoesOnceItsDirectoryHas` shows that orphans still go.

## Cost

The memory of a killed relay of 0.4.0, which has no lock, is deleted only by its own successor.
