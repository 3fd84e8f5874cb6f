# CM13: A standby's snapshot satisfied `snapshot`

Status: fixed.

Found by: the second outside test of the operator's tools, by reading.

## How it showed

The command succeeded while no snapshotter of the venue's own site ran. A roll back would then have restarted replicas with no snapshot of their own site to start from.

## Cause

It asked the snapshotters of both sites.

## Fix

It asks only those at the leader's site, and so does `upgrade`.

## Test

`TroubledPromotionTest.eachCommandOfAMoveAndAPromotionDoesItsWholeJob`.

## Cost

None.
