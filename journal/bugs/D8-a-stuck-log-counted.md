# D8, D9: A member whose log was stuck counted as ready, and could win an election and never leave

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

`ready-to-stop` let one follower stop while the other's disk was stuck. And a member with a stuck log won an election, after which the sequence stood still for as long as the stall lasted.

## Cause

Readiness and elections went by the log in memory. A leader handed over only once it had committed its first entry, and Ratis refuses to before that.

## Fix

`DiskWatch` finds a log stuck when entries have waited a second and none has been written. Such a member is not ready, does not stand, and is neither handed the lead nor counted for a change of members. One that wins before that is known hands over after half a second, by asking its successor to stand.

## Test

Two cases in `SlowDiskTest`, both of which failed before. Both reproductions say that the bugs are gone.

## Cost

None. For its first second a stall is not yet known.
