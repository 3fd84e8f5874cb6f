# OT4: The restored copy of a bounded venue could not start

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

`up` refused the file that `restore --cluster` had written.

## Cause

The copy dropped the nodes' sites, and kept `max_loss_ms`. It also kept a history for each site, on one database.

## Fix

It drops the settings that are for two sites, and all histories but the first.

## Test

`LocalCopyTest`.

## Cost

None.
