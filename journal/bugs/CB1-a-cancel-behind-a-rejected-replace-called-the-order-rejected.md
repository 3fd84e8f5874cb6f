# CB1: A FIX cancel behind a rejected replace called the live order rejected

Status: fixed, once cluster version 7 is final.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

An engine replaced an order and cancelled it at once, naming the replace's ClOrdID as the standard asks. The replace was rejected, the cancel got OrdStatus 8, and the order traded.

## Cause

A rejected replace took its tag as a rejection, which names no order.

## Fix

Once cluster version 7 is final, that rejection's entry also holds the tag that the replace named. OrigClOrdID follows it, for a cancel, a further replace or a status, whether the order is open or has ended.

## Test

`FixRequestsTest.aRejectedReplaceStillNamesItsOrder` and `alsoOneThatHasBeenFilled`.

## Cost

A rejected FIX replace takes twice the memory of tags.
