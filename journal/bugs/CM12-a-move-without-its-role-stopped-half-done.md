# CM12: A move by an operator without its role stopped half done

Status: fixed.

Found by: the second outside test of the operator's tools, by reading.

## How it showed

The members moved, and the first change of a witness was then refused. The venue needed both sites.

## Cause

The command first checked only that it could log in.

## Fix

It first makes a change of the witnesses that changes nothing.

## Test

`TroubledPromotionTest.eachCommandOfAMoveAndAPromotionDoesItsWholeJob`.

## Cost

Each move adds one request to the audit trail.
