# KD2: The history's new column waited behind a dump, and blocked every reader

Status: partly fixed. A history node that is upgraded during a dump writes nothing until that ends.

Found by: the outside test of the core's last mends.

## How it showed

The history node was rolled from 0.4.0 while `pg_dump` ran. It did not become ready, and neither the web server nor `meridian fills` got an answer from the database.

## Cause

The fix of [VW5](VW5-an-auctions-order-has-two-values.md) adds a column to `fills`. PostgreSQL makes that wait for every reader of the table, and makes later readers wait behind it.

## Fix

The migration waits for only 100 ms, and the node then tries again. So `meridian fills` and other readers are answered. The web server still refuses reads that need a current history, with 503.

A table of its own would need no such lock. But web servers' users are granted each table by name, so they could read no fills at all until an operator had granted the new one.

## Test

`TroubledDatabaseTest.norDoesTheNewColumnWaitBehindADump`. `theHistoryIsUpgradedDuringADump` is expected to fail.

## Cost

None.
