# SG2: Commands waited for PostgreSQL for ever

Status: fixed.

Found by: a reading of the history's commands.

## How it showed

A command's connection waited without end for a locked table, and for a server that was frozen. A command that was itself frozen kept its locks, and so stopped the history role.

## Cause

Only the role's and the web server's connections had deadlines.

## Fix

A command gives up on a lock after a minute, and the server ends a transaction that changes rows once that has been idle for a minute. Once a minute the command also logs in afresh, and gives up if that fails.

A deadline for each statement was rejected, since `reconcile` and `prune-orders` may rightly take hours. So a server that takes logins while one statement is stuck on its disk is still waited for.

## Test

The three tests of commands in `TroubledDatabaseTest`.

## Cost

A long command makes one more login each minute.
