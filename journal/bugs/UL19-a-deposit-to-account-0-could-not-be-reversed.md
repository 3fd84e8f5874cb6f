# UL19: A deposit to account 0 could not be reversed

Status: fixed; the reversal needs cluster version 7 to be final.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

A deposit with `"account": 0`, which many languages send for a field that was never set, went to the fee balance for good. So did a row whose formula gave 0.

## Cause

Account 0 is the fee balance, and a reversal knew only customers.

## Fix

A file refuses account 0, and a spreadsheet's error as a reference. The API still takes account 0, since that is the documented way to fund a correction, but the deposit can now be reversed.

## Cost

A file can no longer move fees.

## Test

`SheetsTest.accountZeroIsNoCustomer`, `aMissingValueIsNoReference` and `BackOfficeTransfersTest.aDepositToTheFeeBalanceCanBeReversedWhileItIsThere`.
