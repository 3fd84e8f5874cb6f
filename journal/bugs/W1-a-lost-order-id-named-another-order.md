# W1: A lost `orderId` came to name another order

Status: fixed.

Found by: reading, in [the check of version 4](../471-checking-cluster-version-4-from-outside.md).

## How it showed

After a restore or a promotion, a web client's streams closed as in any outage. New orders and fills then got the IDs of lost ones, so a cancel by `orderId` could end the wrong order.

## Fix

IDs and cursors name their timeline, and each key is told of the loss ([560](../560-web-ids-name-their-timeline.md)).

## Test

`WebTest.afterARestoreEachKeyIsToldAndNoIdNamesASecondThing` takes the released ccxt through a real restore. It asserts that the new IDs differ from the lost ones only by their timeline, so the numbers did collide.
