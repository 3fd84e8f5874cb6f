# O21: The Python client took a failure of its own output for a lost connection

Status: fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

With its output piped into `head -1`, `trade.py` logged in 200 times in six seconds and never ended. It showed no response, and evicted whoever else used the session.

## Cause

Printing raises the same kind of error as a socket, and the client tried again on any such error.

## Fix

It stops, and names the response that it could not print.

## Test

`OrderEntryTest.aPythonClientStopsWhenItCannotPrint`, which failed before.

## Cost

None.
