# X5: A Raft log without its own files was taken on trust

Status: partly fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

A log of an abandoned branch, without the stream that would show the fork, could outrank the venue's log or pass for a part of it.

## Cause

Branches shared terms and indices, and a branch was known only by the files beside the log.

## Fix

A log that a recovery went on without now has earlier terms than the venue's ([700](../700-an-old-history-never-wins.md)). Any log that is the best at a start is held against every relay. Beside a leader, a log that runs beyond that leader's in its term is not trusted.

What remains is a shorter log from a separate copy of the venue, with the same terms, that is put into a running cluster by hand. Its fingerprint gives it away, which mends a minority only. To close that, each entry would have to name its timeline, which changes the log's format.

## Test

`ReturningDiskTest.afterAnOverrideTheirLogsAloneDoNotWin` and `RejoinGuardTest.aLogThatRunsBeyondThatOfItsTermsLeaderIsNotTrusted`. What remains has no test.

## Cost

None.
