# PU7: Closed profit left out a liquidation's money

Status: fixed.

Found by: an outside test as a new user, at f7269d1f2.

## How it showed

An isolated long that cost its owner 100 was shown as a loss of 300.

## Cause

The penalty and the fund's payment are only in the ledger, and the row was made of the fill alone.

## Fix

They are added to the account's last fill of their record. Funding that an adding fill settles is still in no row, and the manual now says so.

## Test

`anIsolatedPositionLosesOnlyItsMarginThroughAFailover` in `testing/ccxt/leverage.test.js`.

## Cost

One more read of the history for each page.
