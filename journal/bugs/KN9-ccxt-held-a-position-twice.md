# KN9: ccxt held a position twice

Status: fixed.

Found by: a second look at the known issues, at 908eb3d2.

## How it showed

A position was opened and closed at once. ccxt's `watchPositions` then showed the next one twice.

## Cause

The stream merged the two fills into one flat row. If that is the first that ccxt hears of a book, it stores one object under both sides.

## Fix

A stream's first row of a book is never flat. The position that was closed comes before it, with its own `seq` and time.

## Test

`aPositionIsNeverFirstShownAsFlat` in `testing/ccxt/bybit.test.js`.

## Cost

That row has only a side and a size, since the server does not know its price.
