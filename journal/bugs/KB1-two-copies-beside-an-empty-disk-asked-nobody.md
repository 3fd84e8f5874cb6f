# KB1: Two old copies beside an empty disk asked nobody

Status: fixed.

Found by: the outside test of the mends of the sequencers.

## How it showed

Two sequencers started on old copies, and the third and the relays on empty disks. The venue opened without the last orders.

## Cause

The fix of [X3](X3-old-disks-passed-for-a-restart.md) took the absence of any intact original for a restore of the whole venue. Its model made the same exception.

## Fix

Only copies at every voter count as such a restore, in the model too.

## Test

`SilentRelayTest.copiesWaitForAnOperatorIfItMayHaveForgottenToo`, with the third member wiped.

## Cost

A restore by hand of only two sequencers needs an `override`.
