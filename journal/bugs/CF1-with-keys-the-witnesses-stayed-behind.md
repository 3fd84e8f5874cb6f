# CF1: With keys, the witnesses did not follow the lead at two sites alone

Status: fixed.

Found by: a test of the changes to two sites, on real processes.

## How it showed

`move` failed, and the venue stopped with the old site's matching replicas.

## Cause

`InputRights` still voided a move of the witnesses unless there was an arbiter. No release had this.

## Fix

It asks whether both sites vote.

## Test

`InputRightsTest.aReplicaCannotChooseTheWitnesses`, and `DisasterTest`, whose two sites alone have keys.

## Cost

None.
