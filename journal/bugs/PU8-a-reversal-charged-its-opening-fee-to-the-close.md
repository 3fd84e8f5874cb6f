# PU8: A reversal charged its opening fee to the close

Status: fixed.

Found by: an outside test as a new user, at f7269d1f2.

## How it showed

A long of 1 became a short of 49 in one fill, and the close had the fee of all 50.

## Cause

The row took the whole fill's fee.

## Fix

It takes the share of the quantity that was closed.

## Test

`aReversalChargesItsCloseOnlyThatPartOfItsFee` in `testing/ccxt/figures.test.js`.

## Cost

None.
