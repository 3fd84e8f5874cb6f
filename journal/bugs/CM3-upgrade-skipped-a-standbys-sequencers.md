# CM3: `upgrade` skipped a standby's sequencers

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

It left them on their old build, or stopped, and said that every node ran the new one.

## Cause

It passed over every sequencer that was no member, since a removed one never becomes ready.

## Fix

It passes over only those at the leader's site.

## Test

`TroubledPromotionTest.eachCommandOfAMoveAndAPromotionDoesItsWholeJob`.

## Cost

None.
