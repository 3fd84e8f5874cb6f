# WH3: A ticker took its last price, high and low from deleveraging

Status: fixed.

Found by: a lead from the outside tests of the web API and the history.

## How it showed

In a test of the server's copy of a book, deleveraging at 90 made that the last price. Candles, `recent-trade` and stops all leave it out. An outside test then showed it on real processes, as [VW6](VW6-a-tickers-low-rose.md).

## Cause

Every `BookTrade` set the last price.

## Fix

One without an order ID sets it only while the book is uncrossing. The hidden part of an iceberg has no ID either, but trades at the price that has just been set.

## Test

`LiveBookTest`, which failed before.

## Cost

None.
