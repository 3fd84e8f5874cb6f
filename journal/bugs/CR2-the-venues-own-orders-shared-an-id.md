# CR2: Orders that the venue makes shared an ID

Status: fixed.

Found by: reading the core, and then a test.

## How it showed

A firm that cleared both sides of a deleveraging got a buy and a sell with one OrderID. So did all settlements of one tick, and all liquidations of one roll call.

## Cause

Such an order took its record's number for its ID, and one record can make thousands.

## Fix

From cluster version 5, the ID is that of the order's first execution, in a range of its own. Numbering them within the record, as quotes are, has room for only about 70.

## Test

`ImposedOrdersTest`.

## Cost

These IDs have 19 digits, and no longer show the record's number. Every report has that number in another field.
