# BW3: An amendment is refused if it repeats a stop's own terms

Status: open.

Found by: the outside test of the web API's mends.

## How it showed

ccxt's `editOrder` got 10001 when it repeated the stop's `triggerDirection`, or a `triggerBy` of `MarkPrice`. Release 0.4.0 took both.

## Cause

The mend of WB14 refuses what an amendment does not read, even if it equals what the order has.

## Fix

There is none yet, and no test.
