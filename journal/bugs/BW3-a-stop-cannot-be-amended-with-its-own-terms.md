# BW3: An amendment is refused if it repeats a stop's own terms

Status: fixed.

Found by: the outside test of the web API's mends.

## How it showed

ccxt's `editOrder` got 10001 when it repeated the stop's `triggerDirection`, or a `triggerBy` of `MarkPrice`. Release 0.4.0 took both.

## Cause

The mend of WB14 refuses what an amendment does not read, even if it equals what the order has.

## Fix

The server looks the stop up, and refuses only a term that differs. It takes ccxt's words for a direction, such as `descending`, too. Ignoring the two fields, as 0.4.0 did, would confirm a change that was not made.

## Test

`anAmendmentMayRepeatAStopsTerms` in `testing/ccxt/requests.test.js`, which failed before.

## Cost

Such an amendment takes a round trip and a query more, and later requests on its WebSocket wait behind it. If that takes over a second it is not carried out, and the answer says to send it again.
