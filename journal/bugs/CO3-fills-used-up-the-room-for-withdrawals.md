# CO3: Fills used up the room for withdrawals

Status: fixed.

Found by: the outside test of the core.

## How it showed

On a crowded venue, spot trades took the footprint from 93% of the room to 100%, and a bystander's withdrawal got `VenueFull`.

## Cause

One free place for a balance let any number of bids rest, and each fill then added a balance unchecked.

## Fix

From cluster version 5, every open spot order that may bring a balance keeps a place for one.

A check at the fill would have needed a new kind of cancel, and would have made the walk of a fill-or-kill order inexact. Asking whether the account has the balance already would cost a cache miss, and the balance can be gone by the fill.

## Test

`RoomForWithdrawalsTest.byFills`.

## Cost

Such an order counts 810 bytes in the footprint instead of 650.
