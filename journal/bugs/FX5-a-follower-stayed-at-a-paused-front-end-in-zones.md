# FX5: In a venue with zones, a follower stayed 5 s at a paused front end

Status: fixed.

Found by: a model's test of the client libraries on real processes, at f7269d1f2.

## How it showed

An `AccountFollower` got its fills 5 s late, and not 0.7 s.

## Cause

Its scouts took the notice `zone` for a refusal, as those of [FX4](FX4-trade-py-never-left-a-front-end-in-zones.md) did.

## Fix

They pass over that notice, and any that they do not know.

## Cost

None. A follower that has moved is still accepted only with its account's next response, or after 2 s. No response waits for that.

## Test

`FollowingTest.inZonesTooItLeavesAFrozenFrontEndInTime`.
