# VW6: A ticker's low of the day rose after deleveraging

Status: fixed.

Found by: the outside test of the views of orders and markets.

## How it showed

After deleveraging at 91 and a trade at 95, the low was first 91 and then 95.

## Cause

It is [WH3](WH3-a-ticker-counted-deleveraging.md).

## Fix

That of WH3.

## Test

`LiveBookTest`.

## Cost

None.
