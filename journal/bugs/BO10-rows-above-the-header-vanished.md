# BO10: Rows above the header vanished

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A sheet had been sorted together with its header. Its deposits were skipped, and the command exited with 0.

## Cause

Whatever preceded the header was taken for a title.

## Fix

A row there is a bad row if it looks like data. For transfers, two of its kind, account and amount must look right, so that a row with one mistake still counts.

## Cost

A title that has a bare number in the column of accounts must be deleted from a file of accounts.

## Test

`SheetsTest.aRowAboveTheHeaderIsNoTitle`.
