# CE13: The history missed a repayment to the fund

Status: fixed before any release had it.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

After a bust that repaid the fund, the history had the account 1,999 USD too high, and `meridian reconcile` reported a difference.

## Cause

The history booked the fund's payments from `Liquidated`. The mend of [CA1](CA1-a-bust-refunded-what-the-fund-paid.md) added a movement that only `BalanceChanged` tells of.

## Fix

It books an `InsurancePayment` with a minus from that response.

## Cost

None.

## Test

`CorrectionRowsTest`. Four generated venues of version 7 in `EveryRequestTest` pass with the bug too, so they do not guard against it.
