# PC11: The `position` stream had no `entryPrice`, and other small differences from Bybit

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

- The stream of positions said `avgPrice`, where Bybit's says `entryPrice`.
- A WebSocket that only listened was cut after 60 s without a close frame. A repeated subscription had no snapshot. Books lacked `cts`, and depth 1 was not repeated.
- One wrong topic spoiled a whole subscription, and was not named.
- A falling stop that would trigger got 110092 in place of 110093.
- `smpType=None`, `openOnly=0`, `closeOnTrigger=true` and topics such as `order.linear` were refused.
- ccxt showed `ETHUSDT-PERP` as `ETHUSDT/USDT:USDT`, and `ETHUSDT` did not find it.
- Once session 999999 was taken, `api-key create` failed and blamed an option that had not been given.

## Cause

The API was built against what ccxt sends and reads, which is less than what Bybit documents.

## Fix

Each now does what Bybit does. Two differences remain, and are in the manual. Funding reaches the ledger only with the next fill, as the core pays it. Answers name a perpetual by its whole symbol, since programs of earlier releases match on that.

## Test

`SilenceTest`, and the scenes of `testing/ccxt/bybit.test.js`.

## Cost

None.
