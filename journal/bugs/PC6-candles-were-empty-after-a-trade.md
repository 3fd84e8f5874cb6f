# PC6: Candles were empty although the book had traded

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

`kline` since yesterday returned nothing just after a trade, and so did `limit=1` a minute later.

## Cause

The `limit` was taken as a span of time, while a period without a trade has no candle.

## Fix

It counts candles. `CandlePage` jumps from one traded minute to the next.

## Test

`trading` in `testing/ccxt/public.test.js`, which had expected the empty page.

## Cost

Two indexed reads for each gap in a page.
