# CE7: A bust refunded what deleveraging had taken

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

With an empty fund, a bystander gave up 1,999 USD for a bankrupt account. A bust then gave that account the same sum.

## Cause

Only the fund's payments were remembered.

## Fix

What counterparties concede is remembered with them. It is repaid to the fund, and not to those traders.

## Cost

Each such liquidation writes one more row.

## Test

`NoGiftsTest.aBustDoesNotRefundWhatDeleveragingHasTaken`.
