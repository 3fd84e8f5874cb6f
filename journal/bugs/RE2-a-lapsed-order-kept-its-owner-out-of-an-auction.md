# RE2: A lapsed order kept its owner's next order out of an auction

Status: fixed.

Found by: the outside check of the record, at a01667e2.

## How it showed

A trader's bid lapsed during a perpetual's auction. Her sell, with the rule CancelIncoming, was then cancelled as a self-trade, and the bid stayed although it could never trade.

## Cause

`SelfCrosses` did not ask whether the resting order was void, as a meeting on an open book does first.

## Fix

A void order that its owner's next order crosses is cancelled with its own reason, and stops nothing.

## Test

`FrozenBookTest.aLapsedOrderDoesNotKeepItsOwnerOutOfTheAuction` failed without the fix.

## Cost

None.
