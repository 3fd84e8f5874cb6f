# R26: The last state was deleted on a peer's word

Status: fixed.

Found by: a review of the fix for R1, by reading.

## How it showed

A replica held the venue's only state, uncertified. When a peer listed a later snapshot, it deleted that state, although the peer's file was damaged.

## Cause

A survey gives the names of files, and nobody had read this one.

## Fix

The state is let go only when its holder also has a certified snapshot to start from, which it checked as it copied it.

Two things that `status` said were mended with it. A last state that cannot be read no longer invites `accept-state`, and a snapshotter that waits for its archive's disk no longer says that the sequence has stopped reaching it.

## Test

`LostDisksTest.norBecauseAPeerHasAFileWithALaterName`, which was seen to fail first.

## Cost

None.
