# X48: Two checks were loosened after runs had failed by them

Status: fixed.

Found by: the outside audit of promises and checks.

## How it showed

The outsider's readers left an address that had not accepted their connection in 250 ms, so a pass no longer spoke for a stock FIX engine ([journal 523](../523-two-silent-front-ends.md)).
The harness let a risk replica take any time to catch up after a fault from outside ([journal 651](../651-why-the-feeds-fell-behind.md)).

## Cause

Each check was changed to fit a run that had failed.

## Fix

Both changes are reverted. What the old checks fail on is open: [X42](X42-two-silent-addresses-delay-a-stock-engine.md) for the readers, and [C2](C2-risk-replicas-fall-behind.md) for the replica.

## Test

`LagJudgeTest` holds a replica to the end of its declared fault. The tests of the removed excuse went with it.
