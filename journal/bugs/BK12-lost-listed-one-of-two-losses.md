# BK12: `lost` listed only one of two losses

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

Each site was lost once, with a deposit that the other had missed. Given every node's `abandoned/`, the command exited with 0 and listed only the later deposit.

## Cause

It kept the one directory whose last record was latest, even if others parted from the venue elsewhere.

## Fix

It keeps the latest directory for each place and timeline at which one parts. Every loss is listed. If one cannot be executed, the others still are, and the command then fails with its name.

## Test

`LostRecordsTest`.

## Cost

None.
