# BG2: Cancels by name counted as waste

Status: fixed.

Found by: running the reproduction of [WB10](WB10-an-order-filled-after-cancel-all.md) again, which could no longer set its scene.

## How it showed

A web `cancel-all` of 60,000 orders on spot got status 504 eight times in a row, and had still left over 8,000 open. On a quiet machine the script failed too, so it was not starvation.

## Cause

A front end counts the bytes beyond a request's fields as waste, and measured a `CancelAccountOrder` against a `NewOrder`. It has 66 bytes, so each was a unit of waste. A session could therefore send only 2,500 cancels by tag a second, and its other requests waited behind them.
Release 0.5.0 has the same mistake. It came to light because `cancel-all` on spot now sends one cancel for each order ([PC2](PC2-cancel-all-on-spot-took-stop-losses.md)).

## A wrong guess

We first suspected the list of orders, and [had the server list and cancel in turn](../../experiments/cancel-in-parts). Each request then cancelled exactly 12,288 orders in its 5 s, and that steady rate gave the cause away.
The patch brought the requests down to five, since no repeat cancelled an order twice. It was not kept, because the fix makes it needless at this size.

## Fix

That request is measured against its own length. The same `cancel-all` then succeeded at once, in 3.3 s and in 2.2 s on a busy machine.

## Test

`WasteTest` goes through the traders' requests of the schema. It failed for this one alone.

## Cost

None. A `cancel-all` with a filter still takes longer the more orders there are, so a far larger one may have to be repeated.
