# CO4: Moves of funds used up the room for withdrawals

Status: fixed.

Found by: the outside test of the core.

## How it showed

Five traders moved one atom of 400 coins to each of 100 sub-accounts. The footprint passed the room, and a bystander's withdrawal got `VenueFull`.

## Cause

`MoveFunds` had no check for memory.

## Fix

From cluster version 5, a move that gives an account a new balance is held to the traders' limit. A deposit is an operator's request, and its balance still counts only once it has been made.

## Test

`RoomForWithdrawalsTest.byMovesOfFunds`.
