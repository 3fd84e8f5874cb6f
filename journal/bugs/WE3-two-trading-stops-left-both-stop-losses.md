# WE3: Two `trading-stop` requests left both stop-losses

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2. It had been suspected from reading, as UL22.

## How it showed

A program moved its stop-loss to 95 and at once to 90. Both requests succeeded, both stops stayed, and a trade at 94 closed the position.

## Cause

Each request listed the old stops before it placed its own, and cancelled only those.

## Fix

A request lists the stops after its own have been accepted, and cancels those that are older, by their order IDs. The later of two requests then always sees the other's stops, at any server and under any key, with no lock.

## Test

`requestsForOnePositionsStopsThatOverlapLeaveOneOfEachKind` in `testing/ccxt/requests.test.js`.

## Cost

The listing is a second query, after the placing. If it fails, the outcome is unknown, and the position has both stops until the request is repeated.
