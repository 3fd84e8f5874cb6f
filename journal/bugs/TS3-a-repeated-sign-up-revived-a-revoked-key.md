# TS3: A repeated sign-up revived a revoked key

Status: fixed.

Found by: a tester, on real processes.

## How it showed

A restore lost a sign-up and the revocation of its key. The repeated revocation got 404, and the repeated sign-up then made the same key and secret again.

## Cause

The key was a hash of the idempotency key alone.

## Fix

A request whose key is not found under any earlier loss hashes the name of the newest loss too. A key that survived is found as before.

## Test

`BackOfficeAfterALossTest`.

## Cost

Each new key takes one more search for every loss in the venue's history.
