# UL44: `/health` refused HEAD and OPTIONS

Status: fixed.

Found by: an outside test of release 0.6.0.

## How it showed

Both got 404, so a balancer that asks that way took every server for dead.

## Cause

Only GET was served.

## Fix

`/health` takes all three, and no answer to HEAD has a body.

## Test

`aBalancerMayAskByAnyMethodThatChangesNothing` in `testing/ccxt/figures.test.js`.

## Cost

None.
