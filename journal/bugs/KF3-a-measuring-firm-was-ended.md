# KF3: A firm that measured its lag as documented was still ended for lateness

Status: fixed. It was never released.

Found by: the outside test of the fix of [X39](X39-feeds-fall-behind-in-a-crash.md).

## How it showed

After 18 s of lateness it was logged out, because too many messages waited for an answer.

## Cause

At most 16 answers may wait, and the manual advised a TestRequest each second.

## Fix

While eight wait, a further `AS_OF` request gets no answer.

## Test

`DropCopyTest.aFirmThatMeasuresItsLagMayAskAnyNumberOfTimes`.
