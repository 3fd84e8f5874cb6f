# X5: A Raft log without its own files was taken on trust

Status: fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

A log of another branch, without the stream that would show the fork, could outrank the venue's log or pass for a part of it. A member then made blocks from it until its fingerprint gave it away.

## Cause

Branches share terms and indices, and a branch was known only by the files beside the log.

## Fix

A log that a recovery went on without has earlier terms than the venue's ([700](../700-an-old-history-never-wins.md)). The best log at a start is held against every relay, and one that runs beyond its term's leader is not trusted.

That left a shorter log with the same terms. But each entry has its leader's time in nanoseconds, which two branches do not share. A leader's probe now names the time of the newest input up to the entry that it continues. A member that has another takes no part, and asks to be emptied.
It does not empty itself, because the leader's may be the foreign log. A leader of 0.4.0 names no time, and nor does one whose log has no input up to there.

## Test

`DamagedLogTest.aShorterLogOfAnotherBranchIsNotContinued`, `ReturningDiskTest.afterAnOverrideTheirLogsAloneDoNotWin`, `RejoinGuardTest.aLogThatRunsBeyondThatOfItsTermsLeaderIsNotTrusted`, and `branches.pml` with `-DNO_STAMP`.

## Cost

A probe may read one entry from the disk at each end.
