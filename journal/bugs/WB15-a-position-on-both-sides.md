# WB15: A reversed position was on both sides

Status: fixed.

Found by: the outside test of the web API. After one fill had turned a long into a short, ccxt's cache held both.

## Cause

ccxt clears a side only when it hears of a flat position.

## Fix

The stream follows each position's size through its fills, and sends a flat position ahead of one that has been closed or reversed meanwhile.

## Test

`aReversedPositionHasOneSide` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.
