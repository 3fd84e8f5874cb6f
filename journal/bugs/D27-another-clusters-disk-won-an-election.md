# D27: One sequencer on another cluster's disk could overwrite two sound ones

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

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

## Review

A test of the operator's tools, on real processes, found that the fix had caused a new bug. The disk of a cluster of one sequencer is a majority by its own list of members, and the others could no longer depose it.
Submitters followed its higher term and dropped what it called committed, so trading stopped while every node was ready.

Now a sequencer takes no input, and is not ready, while most of the cluster file's sequencers have another history (`Strangers`).
`ForeignDiskTest.oneThatLedAloneTakesNoInput` failed first. The cost is that a sound cluster of one stops if two newcomers are started on foreign disks, until they have been emptied.

The same test found that the runbook took the odd one out for the foreign one, which is wrong if two disks come from one backup. It now has the operator compare each disk with a relay's, and forbids `put-back` and `override` until then.

That left a foreign sequencer that led alone while the others were down: it took input, which then had no outcome. Telling submitters the origin would not mend that, since after a power cut they have forgotten it.
The fault is that a disk's own list of voters decides whom it must hear. So a sequencer with fewer than three voters takes no input, and gives relays no list, until every other sequencer of the cluster file has answered it without another history.
With three or more, the rejoin guard already has it wait for a member that is sound, as long as most disks are. `norWhileTheOthersAreDown` and `norBesideAnEmptyDisk` failed first, and `aClusterOfOneStillGrows` guards the other side.
The cost is that a cluster of one or two waits, after a restart, for every newcomer in its file.

An empty member speaks to both sides, and so took the foreign log for the best and asked for `put-back` there. It now decides nothing while its peers have different histories, and says so.
A sequencer that knows of another history gives no other advice while it waits, and refuses `put-back` and `override`. `nobodyAsksForPutBackBesideAForeignDiskAndAnEmptyOne` failed first.
The cost is that an empty member does not join until the foreign one has been emptied, or is down and the empty one has been restarted.
