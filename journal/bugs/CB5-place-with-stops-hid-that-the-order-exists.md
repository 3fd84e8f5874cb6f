# CB5: `placeWithStops` hid that a resent order exists

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

The copy of a resting tagged order failed with its stop's `DeadlinePassed`, after which a program may place it afresh.

## Cause

The future failed with the first rejection in the order sent, and the stops go first.

## Fix

It fails with the order's own rejection, unless that is `UnknownOrder`, which only says that a stop is missing.

## Test

`LeverageTest` in `testing/system`.

## Cost

None.
