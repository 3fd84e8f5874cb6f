# WH6: The history could wait for ever on PostgreSQL

Status: fixed.

Found by: a review of what the code assumes of its libraries.

## How it showed

A lock on `flyway_schema_history` held a reconnection for good, and so did a large write to a paused server.

## Cause

Flyway had connections with no timeout, and a socket's timeout covers only reads.

## Fix

A login, a lock, a read and a write each have 60 s. The driver's `abort` would have to close the TLS socket, which waits for the write. So `TimedSockets` closes the plain socket beneath it.

A migration that is really due, and a command's query, take as long as their tables are large. They have no limit on a statement, and keepalives find a server that has vanished.

## Test

Two cases of `TroubledDatabaseTest`, which hung without the fix.

## Cost

A timer for each write to the socket, and one more look at the migrations for each reconnection.
