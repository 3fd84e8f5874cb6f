# PC7: A status request denied a partly filled order

Status: fixed, once cluster version 6 is final.

Found by: a check against the FIX 4.4 standard, at 908eb3d2.

## How it showed

An order with 0.4 filled was cut to 0.4 by a replace, and its last report bore the replace's ClOrdID. A status request under that ID got Rejected, `UnknownOrder` and CumQty 0. A cancel's ClOrdID did the same.

## Cause

An order took a new tag only when it was replaced and stayed open.

## Fix

When a FIX cancel or replace has ended its order, the core writes that order's outcome once more, under the request's ClOrdID. It skips that if the ID is in use, so a cancel is never refused for its name. A resent copy of such a replace now gets the order's status too.

Renaming the order just before its end would have used the existing code. But an order and its cancel would then take 11 words of the memory of tags instead of 8, and every other view would show a cancelled order under the cancel's name.

## Test

`FixRequestsTest.theNameOfTheCancelOrTheReplaceThatEndsAnOrderFindsIt` and `butACancelTakesNoNameFromAnotherOrderAndIsNotRefusedForIt`.

## Cost

A FIX cancel makes two more look-ups, and takes as much of the memory of tags as an order does. A later order cannot use its ClOrdID, which the standard forbids anyway.
