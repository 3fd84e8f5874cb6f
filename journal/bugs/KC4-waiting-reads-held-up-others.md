# KC4: While the history lagged, four reads of new candles held up other public reads

Status: fixed.

Found by: the outside test of the web API's second mends.

## How it showed

With the history paused, a request for the candles of an hour ago took 5.1 s.

## Cause

The mend of WH4 slept on one of the four threads that all callers share.

## Fix

A read that must wait gives up its thread, and is tried again every 100 ms.

## Test

`noAnswerLacksWhatIsOverTwoSecondsOld` covers the wait and its refusal. No test of the project shows the delay, which was checked on real processes.

## Cost

None.
