# SG6: A replica whose cluster file gave it no relay exited with 1

Status: fixed.

Found by: the table of changed cluster files, on its first whole run ([770](../770-two-tables-of-faults.md)).

## How it showed

It named the cause, but did not exit with 78, so a service manager would have restarted it for ever.

## Cause

The refusal was not thrown as one of the configuration.

## Fix

It is now.

## Test

The row `roles of relay-1` of `ChangedClusterFileTest`.
