# PS1: A take-profit and a stop-loss for one part both closed it

Status: fixed.

Found by: reading ([journal 1131](../1131-leads-after-the-new-consensus.md)).

## How it showed

With `tpslMode` `Partial`, a take-profit for 3 of a position of 10 closed those 3. Its stop-loss stayed, and could later close 3 more.

## Cause

Attached stops end with the position, so the web server did not pair them. That is enough only if each closes the whole position.

## Fix

The web server pairs two partial stops of one size ([journal 1243](../1243-two-stops-for-one-part.md)).

## Test

`AttachedStopsTest.aPairForOnePartOfAPositionClosesItOnce`, and `aTakeProfitAndAStopLossForOnePartCloseItOnce` in `testing/ccxt/leverage.test.js`.

## Cost

A requested cancel of an order with a partner looks at that partner.
