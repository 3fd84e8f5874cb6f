# UL15: A rejected amendment could be carried out by an earlier copy

Status: fixed from cluster version 7.

Found by: reading the manual of release 0.6.0.

## How it showed

A copy of a web amendment waited at a stalled server, and was carried out after a later copy had been rejected at another. A cancel, a choice of leverage and a `trading-stop` could do the same.

## Cause

Only an order has an ID under which the venue keeps its first outcome.

## Fix

From cluster version 7 the core notes the terms of such a rejected request in its queue of nonces, with the request's timestamp. A copy with the same terms and an earlier timestamp is refused as a replay. One that is signed later is a new decision, and is judged afresh.
Amendments on `/v5/trade` and the stops of `trading-stop` now carry their timestamps to the core for that.

## Test

`OnceTest.norCanACopyOfItThatWasSignedEarlierAndComesLater` and `ofSeveralRejectedCopiesTheNewestCounts`.

## Cost

One hash and one look-up for each such request, and a place among the nonces for each that is rejected, and for each amendment by WebSocket. A cancel by WebSocket carries no timestamp, so that nothing can refuse it, and is not covered.
