# WB5: `prune-orders` deleted the history of a live order

Status: fixed.

Found by: the outside test of the web API and the history, at 24bad843.

## How it showed

A restore undid a cancel. `prune-orders` then deleted the order's rows, although it was open again, and its later fill had no order.

## Cause

The command checked only the cluster's ID.

## Fix

It deletes nothing unless the relays that hear the sequencers are on the database's last timeline, and goes only by cancels up to the record that it has checked.

No check can foresee a restore that comes after the pruning. Then `mend-history` brings the rows back, as the runbook says. An order that was accepted before the restored stream begins stays without its `Accepted` row.

## Test

`UnmarkedHistoryTest`, which failed before.

## Cost

`prune-orders` no longer works while the venue is down.
