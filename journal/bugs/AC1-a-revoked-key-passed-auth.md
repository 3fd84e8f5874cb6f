# AC1: A revoked key kept its connection for orders, and passed `auth`

Status: fixed.

Found by: the outside test of access guards. Ten seconds after the revocation, `/v5/trade` still answered pings and `auth`. Orders were refused.

## Cause

That socket checked only the signature, and never asked the venue.

## Fix

`auth` now asks the venue under the key's session. A connection asks again every 5 s, unless the server has the key's login for orders, which a revocation would have ended.
Orders must go on while queries are not answered, so only a refusal counts against the key.

The first attempt admitted a key after 1.5 s without a verdict. The reproduction then gave `[0, 10003, 0]` for three `auth`s, probably because a front end slows repeated refusals of one session. The wait is now cut short only if the server's own queries are not answered either.

## Test

`aRevokedKeyLosesItsSocketForOrders` in `testing/ccxt/guards.test.js`, which `WebAnswersTest` runs.

## Cost

An `auth` takes a login and a query, and up to 10 s just after the last risk replica has gone. An idle connection costs a login every 5 s. While no query is answered, a revoked key still passes `auth`, but cannot trade.
