# CM5: A move kept a witness that had left the cluster file

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

The move succeeded with four witnesses, of which one was gone for good, so the new site had none to spare.

## Cause

The witnesses to remove were taken from the cluster file.

## Fix

They are taken from the venue. One that the file lacks goes first, by its ID.

## Test

`TroubledPromotionTest.eachCommandOfAMoveAndAPromotionDoesItsWholeJob`.

## Cost

None.
