# LM1: Stalled readers used up the web server's memory

Status: fixed.

Found by: a model's test of the venue's limits on real processes, at f7269d1f2.

## How it showed

800 private streams stopped reading. The server grew to over 7 GB, ran out of direct memory, and cut off prompt readers and new connections.

## Cause

What might wait was bounded only for each connection. No write was checked, and a thread that met an `Error` would have ended unnoticed.

## Fix

Each thread has a share of a bound for the whole server, which is a quarter of its heap's limit (`UnsentOutput`). Beyond it, the connection whose output has waited longest is dropped. We did not drop the longest queue, since a prompt reader has that after a mass cancel.
A write that fails closes its connection, and an `Error` ends the server.

## Cost

A connection that is dropped in this way gets no status 1013. Each write has one more listener, which was not timed.

## Test

`UnsentOutputTest`. It tests a new class, so only the script that found the bug was seen to fail without the fix.
