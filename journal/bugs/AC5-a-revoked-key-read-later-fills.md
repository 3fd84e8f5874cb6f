# AC5: A revoked key read fills from after its revocation

Status: fixed.

Found by: the outside test of access guards. With lagging risk replicas, `execution/list` showed a fill that was made after the revocation.

## Cause

The key was checked by a query that could be 2 s old, and the history was then read to its end. A read that waited for a lagging history had the same gap.

## Fix

If the history was further on than the answer that admitted the key, the venue is asked again as of that record before the rows are released. That needs no bound in any SQL statement, so no cursor can get round it.

## Test

`aRevokedKeyReadsNothingLater` in `testing/ccxt/guards.test.js`, which `WebAnswersTest` runs. Its first form paused the risk replica, and passed without the fix. It now pauses the history.

## Cost

One more query for a read that has waited for the history.
