# UL102: The outsider passed a web API that only turned clients away

Status: fixed.

Found by: a model's review of the checks that release 0.6.0 had loosened or lost.

## How it showed

A run with 27,266 answers of 503 and no private stream left passed ([journal 1440](../1440-checking-0-6-0-under-faults.md), [WQ1](WQ1-the-web-stayed-down-after-a-restart.md)).

## Cause

Each answer was judged by itself, and a prompt 503 is neither late nor wrong.

## Fix

Every order, amendment and cancel must get a definite answer (`web-unanswered`), within 10 s of its first copy or of the end of an outage (`web-unsettled`). Each account must end with its private stream at both servers (`stream-lost`). A promotion is held to the first and the last of these.

## Test

`test_web_answers.py`, and three planted faults in `self-test-3`.

## Cost

None.
