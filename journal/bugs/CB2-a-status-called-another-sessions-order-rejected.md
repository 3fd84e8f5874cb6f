# CB2: A FIX status called a live order of the account's other session rejected

Status: fixed from cluster version 7.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

A standby engine asked for the status of an order that the main engine had placed, and got OrdStatus 8.

## Cause

The core took another session's order for unknown, and a report without an order has that status.

## Fix

From cluster version 7 every answer describes the order. A cancel or a replace from another FIX session is still refused, but with `NotPermitted` and the true status.

## Test

`FixRequestsTest.anOrderOfAnotherSessionIsDescribedAsItStands`.

## Cost

None.
