# RD1: The web server went on counting HTTPS connections that their client had closed

Status: fixed.

Found by: the outside check of the record under TLS.

## How it showed

An asyncio client that closed each connection got 429 from its 101st request on, and each close took 30 s.

## Cause

It ends TLS, and keeps TCP open until the server has done the same. The server watched only TCP.

## Fix

When a client ends TLS, the server answers any request that is under way, and closes. That holds for WebSockets too.

## Test

`DeployedWebTest`, which failed without the fix.

## Cost

None.
