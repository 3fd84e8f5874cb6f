# BW2: An order on a new WebSocket waits 10 s while no risk replica runs

Status: fixed.

Found by: the outside test of the web API's mends.

## How it showed

With both risk replicas killed, `createOrderWs` took 10 s, where release 0.4.0 took 64 ms.

## Cause

The mend of AC1 asks the venue about the key first, and turns to the ports for market data only after a query has timed out.

## Fix

A thread of the server asks the ports for queries five times a second (`QueryPorts`). Once they have been silent for 0.7 s, a key's query is given up there, and put to the ports for market data too.
That replaces the five minutes that followed a timeout, so reads and a key's first request in a timeline no longer wait for one either. A shorter limit on `auth` alone was not an option, since a refusal can take seconds ([AC1](AC1-a-revoked-key-passed-auth.md)).

## Test

`noKeyWaitsForRiskReplicas` in `testing/ccxt/outages.test.js`, which failed before. With both risk replicas killed, the first `createOrderWs` now took 185 ms.

## Cost

Each server holds one more connection for queries.
