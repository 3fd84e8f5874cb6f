# UL18: A cancel gave a reversed deposit back

Status: fixed once cluster version 7 is final.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

It is the same bug as [RV4](RV4-a-reversal-overlooked-held-money.md), which a review found separately.

## Cause

See RV4.

## Fix

See RV4.

## Cost

See RV4.

## Test

`BackOfficeTransfersTest.heldMoneyCannotLeaveUntilItHasRepaidAReversalsLoss`.
