# WB18: Restoring the database doubled deposits

Status: fixed.

Found by: the outside test of the web API and the history, at 24bad843.

## How it showed

An operator made an empty database and loaded a dump ten seconds later. The running role had written the history again meanwhile, so every transfer was there twice. Only `reconcile` noticed.

## Cause

Any writer could add rows. The other order was open too: a dump makes its tables first and loads `progress` late, so the role could take it for a new database.

## Fix

A trigger on each table in PostgreSQL refuses rows from a transaction that has not written `progress`. The role of 0.4.0 writes that first too, so it passes. A dump makes its own triggers last, so it loads into an empty database as before.
The role and the readers refuse a database in which a table has no index yet, since a dump makes those after its rows. `mend-history` takes out rows that are doubled already.

Unique keys were the obvious remedy, and were not built. Once the stream has begun to expire, the role opens a new database with balances. A dump's older rows then repeat no key, and would be counted on top of those. A key would also have needed a new column and another index on the largest table.

## Test

`RestoredDatabaseTest` loads a dump in both orders. It failed before.

## Cost

One small query for each table in a transaction. Whoever adds rows by hand updates `progress` first. SQLite has no such guard, since it is restored as a file.
