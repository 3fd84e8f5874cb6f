# PC1: The web API showed books that never existed

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

A maker moved ten bids and ten asks with each mass quote. 16 of 1,400 streamed books and 10 of 4,243 fetched ones had fewer levels, and one was empty.

## Cause

The server applied one message of the feed at a time, and could take a view between two messages of one record. Nothing in the feed said where a record ends. Tickers, `meridian book` and the manual's Java example had the same gap.

## Fix

A front end says on request when all that it has sent is whole, and `MarketDataClient.byRecord` passes on only whole records ([journal 900](../900-where-a-record-ends.md)).

## Test

`ByRecordTest`, and `noBookIsShownInTheMiddleOfARecord` in `testing/ccxt/bybit.test.js`.

## Cost

A notice of 11 bytes in each write to a subscriber that asks for it. At a front end of 0.5.0, a quiet book's last change is shown up to half a second late.
