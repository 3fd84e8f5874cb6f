# CF4: With keys, a move still ignored full disks

Status: fixed.

Found by: a test of the changes to two sites, on real processes.

## How it showed

As [OT1](OT1-a-move-to-full-disks-cancelled-every-order.md), after its fix.

## Cause

`InputRights` masked the bits for a relay's disk, and the bit by which a submitter says that its batches miss the leader.

## Fix

`IngressFrames.claimsOpenTo` names the bits that each kind of node may set, beside their definitions.

## Test

`InputRightsTest.aNodeIsPresentOnlyInItsOwnRoles`. The scene passed once on real processes with keys.

## Cost

None.
