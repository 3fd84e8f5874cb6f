# RV10: An idle timer cut off an answer

Status: fixed.

Found by: a review of release 0.6.0, and then shown on real processes.

## How it showed

An order that came 59.9 s after the last answer was carried out, and its connection was closed with no answer.

## Cause

The timer counts from the last write, and closed the connection whether or not a request was under way. `/v5/trade` did the same.

## Fix

Neither is closed for silence while a request is being carried out. A client that does not read its answer is still closed.

## Test

`SilenceTest.noSilenceClosesAWebSocketThatIsOwedAnAnswer` and `norAnHttpConnection`.

## Cost

None.
