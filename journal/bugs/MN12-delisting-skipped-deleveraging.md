# MN12: Delisting skipped deleveraging, and the venue's debt stopped all withdrawals

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

A book was halted in a crash and delisted. The winner was paid in full, the fund went to -3,000,000 USD, and a bystander could not withdraw.

## Cause

Delisting settled each position at the mark, one account after another.

## Fix

It first liquidates the bankrupt holders against the largest holders of the other side. To refuse the delisting instead would have left staff to open a book that they had halted for a reason.

## Cost

A delisting takes one more tick for each 20,000 account IDs.

## Test

`NoGiftsTest.aDelistingLeavesWhatTheFundCannotPayToTheWinner`.
