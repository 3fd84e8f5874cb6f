# TS7: A bust shows a running balance that never was

Status: fixed.

Found by: a tester, once, under load.

## How it showed

The venue paid for a bust on spot. The web API's ledger listed the opposite trade before that payment, so its `cashBalance` was negative for one row. The totals were right. `meridian statement` did the same.

## Cause

The rules make the payment first, but `Statement` and `AccountHistory` sort a record's transfers after its fills.

## Fix

Both readers sort that payment before the fills of its record.

## Test

`LedgerTest.whatTheVenuePaysForABustComesBeforeTheFillsOfItsRecord`.
