# CC4: `recover` promised records that could not be put back

Status: partly fixed.

Found by: a test of recoveries on real processes.

## How it showed

All three sequencers' disks were lost in a venue that was older than its retention period. The plan said that nothing was lost, and its confirmation failed.

## Cause

A put-back rebuilds the session table from a log or from record 1, and there was neither.

## Fix

The planner makes no such plan, and points to a backup and a restore, which rebuild the table from a snapshot. That way is open only while the relays have not restarted. A put-back that starts from a snapshot has not been built.

## Test

`PlannerTest.recordsThatFollowNoLogAreNotPromised`.

## Cost

None.
