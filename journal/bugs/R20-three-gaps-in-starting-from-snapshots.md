# R20: Three gaps in how a replica starts from a snapshot

Status: open.

Found by: a reviewer of the fix for R1, by reading.

## How it showed

Only by reading, in a review of [R1](R1-two-lost-disks-lose-the-venue.md). None has been reproduced.

## Cause

1. A certified snapshot is set aside after one failed read, even if it is the last one.
2. A replica on the older binary that starts from its reserve, while no snapshotter listens, halts at rules that have since been rolled back. It does not look for a later snapshot again.
3. `accept-state` judges by a survey that may be 2 s old.

## Fix

None has been tried.

## Still open

One failed read sets aside even the last certified snapshot, an older binary that starts from its reserve can halt until it is restarted, and `accept-state` judges by a survey up to 2 s old. These were found by reading, and have no test yet.
