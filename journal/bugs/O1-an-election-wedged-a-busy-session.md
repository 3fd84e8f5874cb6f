# O1: One election wedged a session that kept to its allowance

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

A session that sent 9,000 orders a second, of the 10,000 that it was allowed, never had an order accepted again after one election.

## Cause

The stall's backlog was sequenced at one instant, so all beyond the burst got `RateLimit`. That counted as waste, the session was held back, and holding it back built the next bunch.

## Fix

A session is excused as many `RateLimit` rejections as its rate would have let it send (`RateLimitExcuses`). Those of earlier connections count against a new one only if the session logs in often.

## Test

`CatchingUpTest`, in three cases that failed before. On real processes the session now has 9,000 orders a second accepted from the election on. The stepped reproduction says that the bug is gone.

## Cost

A session that ignores its limit can write its rate into the sequence a second time, as rejections. A replica's answer to a login has the session's rate.
