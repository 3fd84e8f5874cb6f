# S22: An upgrade from a build without front ends left a venue that was ready and served nobody

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

With the old cluster file edited just enough to be read, every node was replaced and said that it was ready. No node took clients.

## Cause

Nothing required a front end for orders.

## Fix

A cluster file with `gateway` replicas and no `orders` is refused, so `upgrade` stops before it replaces anything. The changelog says that there is no upgrade from those builds.

## Test

`ClusterFileTest.gatewayReplicasAloneWouldServeNobody`, seen to fail first. The first case was run again, on a cluster of af3bdee. `upgrade` exited with 78 both with its file as it was and with `roles` put in. No node was touched, and the old venue went on trading.

## Cost

None.
