# SG8: `prune-orders` deleted events of orders that had traded before the database began

Status: fixed.

Found by: a reading of the history.

## How it showed

A database that opened with balances had the cancel of a partly filled order, and pruning deleted it.

## Cause

An order counted as never filled if the database had no fill of it.

## Fix

Only orders whose `Accepted` row is in the database are pruned.

## Test

`LedgerTest.pruningKeepsAnOrderThatTradedBeforeTheDatabaseBegan`.
