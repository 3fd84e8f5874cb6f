# X32: A WebSocket's `auth` can be replayed

Status: partly fixed. A copy still works from its owner's address, or at another server while no front end that heard of the original can be asked.

Found by: the design of signatures ([530](../530-a-signed-request-acts-once.md)). Whoever has a copy can open connections until it expires, at most a minute later.

## Cause

Bybit's `auth` signs only its time of expiry.

## Fix

A server remembers which address first used each `auth`, and refuses it from any other with 10004. ccxt then signs afresh.

It cannot refuse every second use. ccxt opens its two private sockets with the same bytes if it signs them in one millisecond, and the manual lets a program use one `auth` for several.
We tried taking it once for each path, which would let those two through. Two stock clients with one key then shut each other out in 34 of 200 starts ([the experiment](../../experiments/single-use-auth/run.mjs)).
Nor can the venue remember for all servers. It spends a signature only under a key's login for orders, which a key that only reads lacks. Any other would displace the server that is trading for it, and no stream could be opened without a leader.
A copy from the owner's address has the bytes and the source of her own second socket, and Bybit's protocol has no challenge for the server to send, so no remedy for that half keeps stock clients working.

For the other half, every server now tells every port for market data of each `auth`, and one objection refuses it. That memory needs no leader. [Journal 1460](../1460-a-memory-that-web-servers-share.md) has the options.
HTTPS is required beyond loopback, so a copy must come from the client's or the server's side of it.

## Test

`anAuthServesOnlyTheAddressThatUsedItFirst` in `testing/ccxt/guards.test.js`, which failed before, and so did `norDoesACopyWorkAtAnotherServer`. `AuthWitnessesTest` and `FirstUsesTest` have the slow ports and the floods. `WebAnswersTest.aCopiedAuthIsRefused` is expected to fail, for a copy from the owner's address.

## Cost

A program with several addresses needs an `auth` for each. A server keeps up to 1,024 signatures of each key for a minute ([KN7](KN7-one-key-displaced-the-memory-of-auths.md)).
An `auth` waits for a round trip to the front ends, and a server has one more connection at each.
