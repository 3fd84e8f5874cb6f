# X32: A WebSocket's `auth` can be replayed

Status: open.

Found by: the design of signatures ([530](../530-a-signed-request-acts-once.md)). Whoever has a copy can open connections until it expires, at most a minute later.

## Cause

Bybit's `auth` signs only its time of expiry.

## Fix

None has been built. Two honest connections that sign in the same millisecond send the same bytes, and the manual lets a program use one `auth` for several. A server's own memory would not hold at another server, and the venue spends a signature only for a key that may trade.
HTTPS is required beyond loopback, so a copy must come from the client's or the server's side of it.

## Test

`WebAnswersTest.aCopiedAuthIsRefused` is expected to fail.
