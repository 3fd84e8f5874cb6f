# D27: One sequencer on another cluster's disk could overwrite two sound ones

Status: fixed.

Found by: a tester of the operator's tools, on real processes.

## How it showed

One of three sequencers was restored from the backup of an earlier cluster of the same name. If its log had a later term and all restarted, it was elected, and both sound logs were replaced.
If the terms were equal and the leader died, the end of its log was added to theirs, committed and certified.

## Cause

Nothing identified a cluster but its name. Raft and the rejoin guard compare only terms and indices, and fingerprints are compared only for entries that have been applied.

## Fix

A history is known by the digest of its first block, which covers that block's time in nanoseconds (`Origin`). A member learns it when it makes that block, or else from the first leader that feeds it, and keeps it in a file.
It is part of the greeting between sequencers, and two whose origins differ say nothing more to each other. So the stranger counts as absent: it is not surveyed, and neither votes nor stands. Each side's status names the other.

A name or number in the cluster file would not do, since a cluster can be founded again from the same file.
Two clusters of which one was made from a copy of the other's disks have one origin, and are not told apart. Nor is a cluster whose sequencers have all lost the file, once its first block is behind their checkpoints.

## Test

`ForeignDiskTest`, both of whose cases failed before. The reproduction, after a restart of all and with equal terms, now keeps the deposit and takes in nothing foreign.

## Cost

Eight bytes in each greeting and its answer, and one small file. After a reboot of all, the venue waits until the wrong disk has been emptied.
