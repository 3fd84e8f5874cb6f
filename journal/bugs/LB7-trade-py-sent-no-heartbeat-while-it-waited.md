# LB7: trade.py sent no heartbeat while it waited for an outcome

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

In an outage of 20 s with a request pending, the front end timed the client out, and cancel-on-disconnect ended its orders.

## Cause

Only the idle loop sent heartbeats.

## Fix

Every wait for a packet first keeps the connection alive, by the same method as the idle loop.

## Test

`PythonWireTest.whileItWaitsForAnOutcomeItSendsHeartbeats`, which failed without the fix.

## Cost

None.
