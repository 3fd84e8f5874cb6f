# WB3: A filled order had no fill

Status: fixed.

Found by: the outside test of the web API. `order/realtime` said `Filled`, and `execution/list` at the same server then lacked the fill, for 8 orders of 8.

## Cause

Only outcomes and streams moved on the record that a key's later reads must reflect.

## Fix

Every answer that shows the account moves it on, whether it comes from the core or from the history. It is now a sequence number within a timeline, where it was a time that counted for five seconds.

## Test

`aFillThatAReadHasShownIsInTheHistory` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.

## Cost

A read of the history just after any other read waits for the history to catch up, which takes up to about a second.
