# RF1: A leader that had fetched a checkpoint vouched for another venue's log

Status: fixed. Release 0.5.0 has it.

Found by: the simulation of the consensus, in one seed of 10,000.

## How it showed

A follower was started on the disk of another copy of the venue, whose log had the same terms and ended at the leader's checkpoint. It committed its foreign entries.

## Cause

A probe names the time of the newest input up to the entry that the two logs seem to share. A leader whose log begins at a fetched checkpoint has no such input, and a probe without a time was believed.

## Fix

A follower takes no such probe for entries that it has not committed, if it has any input up to there. It asks for the log from its own commit, and so fetches the checkpoint.
The checkpoint's own time could not stand in. It is the latest of all entries' times, which need not be the newest entry's, and a false alarm shuts a sound member out.

## Test

`RulesTest.aProbeWithoutAStampVouchesForNoInput`, and seeds 38, 138 and 189 of `testing/consensus/run`, which failed before.

## Cost

A follower whose log ends just where such a leader's begins fetches a checkpoint that it could have done without.
