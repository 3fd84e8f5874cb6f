# ST1: Readers kept a trader from cancelling

Status: fixed.

Found by: a test of each interface under load, at 908eb3d2.

## How it showed

While 1,000 keys polled their balances, another key's cancel got status 503 in all 75 tries. A server also kept only 1,000 active streams of `wallet` and `position`.

## Cause

Each key that read held a thread and a connection, of which a server had 1,000. On a venue that has restarted, a key's first order or cancel needs a read.

## Fix

All keys share one connection, and a read has a thread only while it runs. What orders and cancels must know has threads of its own ([journal 901](../901-keys-share-a-connection-for-queries.md)).

## Test

`testing/ccxt/readers.test.js`, `TurnsTest`, and `WebAnswersTest.aGuestOfAConnectionHasItsOwnRightsAndNotThoseOfItsHost`.

## Cost

At a front end of 0.5.0, each read logs in by itself.
