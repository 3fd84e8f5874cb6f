# CA1: A bust refunded what the fund had paid

Status: fixed from cluster version 7.

Found by: a tester of this round, on real processes.

## How it showed

An account that had paid in 1,001 USD was bankrupted, and the fund paid 1,999. After busts of both its trades it withdrew 3,000.

## Cause

Nothing remembered the fund's payment.

## Fix

It is remembered, and comes out of the gain of any bust of an earlier trade. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

80 bytes for each customer whose loss others have borne, until a bust collects it.

## Test

`NoGiftsTest.aBustDoesNotRefundWhatTheFundHasPaid`.
