# CG2: Pipelined orders were carried out and not answered

Status: fixed. No release had it.

Found by: a tester who read the change that lets pipelined REST orders overlap.

## How it showed

A client sent a signed cancel that it had sent before, and three orders behind it. It got one answer, with status 401 and `Connection: close`, and had three open orders. HTTP says that nothing behind such an answer is carried out, so a client would send them again.

## Cause

Any status from 400 to 499 ended the connection. Some come from the venue, and by then the requests behind have been begun.

## Fix

The server begins no further request, answers those that it has begun, and ends the connection with the last.

## Test

`PipeliningTest.allThatHasBeenBegunIsAnsweredBeforeARefusalEndsTheConnection`, which failed without the fix.

## Cost

None.
