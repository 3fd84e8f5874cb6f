# UL110: The outsider took a replay's rejection as proof that it did nothing

Status: fixed.

Found by: a model's review of the checks that release 0.6.0 had loosened or lost.

## How it showed

It did not show in a run. A replayed web order passed if it got its first rejection again, whatever became of it.

## Cause

The record did not say which order a replay was of. And `rejected-executed` excused any order of which one copy had an unknown outcome, although the manual says that a rejection holds for every copy.

## Fix

A replay names its order, which must never appear in the public feed. Nor may any order of which a copy got a definite rejection.

## Test

`test_web_answers.py`, and a planted fault in `self-test-3`.

## Cost

None.
