# BW2: An order on a new WebSocket waits 10 s while no risk replica runs

Status: open.

Found by: the outside test of the web API's mends.

## How it showed

With both risk replicas killed, `createOrderWs` took 10 s, where release 0.4.0 took 64 ms.

## Cause

The mend of AC1 asks the venue about the key first, and turns to the ports for market data only after a query has timed out.

## Fix

There is none yet, and no test.
