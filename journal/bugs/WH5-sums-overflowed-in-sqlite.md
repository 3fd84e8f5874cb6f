# WH5: `statement`, `reconcile` and the web ledger failed on large turnover in SQLite

Status: fixed.

Found by: a lead from the outside tests of the web API and the history.

## How it showed

After twenty deposits and withdrawals of 10^18 atoms had been entered in a database, a statement failed with `integer overflow`.

## Cause

The view `ledger` has all credits before all debits, and SQLite fails if a sum overflows on the way.

## Fix

The high and low halves of the amounts are added up apart, and joined afterwards.

## Test

`LedgerTest.moneyCanGoRoundUntilItsTurnoverOverflows`, which failed before.

## Cost

Two sums in place of one.
