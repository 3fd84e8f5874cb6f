# FX1: A `SessionGroup` scouted on its own dead connections

Status: fixed.

Found by: a model's test of the client libraries on real processes, at f7269d1f2.

## How it showed

When a firewall forgot a group's connections, its cancels waited 16 s. Sessions with connections of their own waited about 1 s.

## Cause

A scout became a channel of an open connection, which was distrusted only 700 ms later, and the scout was not moved then.

## Fix

A scout takes only a connection that has been heard within 350 ms, or a new one (`ClientNetwork.connectAsScout`). We did not ask that of every channel, since an idle connection is silent for longer, and a crowd would open many.

## Cost

A quiet group may need one handshake at a failover. Each packet of a shared connection costs a reading of the clock, which was not timed.

## Test

`SharedConnectionTest.sessionsWhoseConnectionsHaveAllFallenSilentScoutOnNewOnes`.
