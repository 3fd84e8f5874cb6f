# WB2: A transfer was missing from the ledger

Status: fixed.

Found by: the outside test of the web API and the history, at 24bad843.

## How it showed

A `MoveFunds` inside a `Once` moved 2,500 USD and left no row, so statements were wrong and `reconcile` exited with 3. A wrapped `MassQuote` was read as the last bare one, and so had wrong events.

## Cause

That of [WB1](WB1-one-order-stopped-the-history.md).

## Fix

That of WB1. For databases that 0.4.0 wrote there is the command `mend-history`, which [journal 720](../720-mending-the-history.md) describes. It reaches back as far as the stream does. An older transfer must still be entered by hand.

## Test

`EveryRequestTest`, which failed before. Its other cases cover the mending, and `RestoredDatabaseTest` runs the command on PostgreSQL.

## Cost

One new table, `mendings`, which 0.4.0 ignores.
