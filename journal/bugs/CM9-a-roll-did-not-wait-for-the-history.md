# CM9: `deploy/roll` did not wait for the history

Status: fixed.

Found by: a reading of the operator's commands.

## How it showed

It was not run. [UP5](UP5-no-way-back-after-the-history-was-down.md) showed the same fault in `upgrade`: a history node that gets the older binary before it has passed a rollback cannot start.

## Cause

The script took a snapshot, and left the wait to the runbook.

## Fix

It gives `snapshot --await-history`, which waits as `upgrade` does. The script of release 0.4.0 cannot, so the runbook has that command before a roll back.

## Test

`CommandRacesTest.theSnapshotOfARollWaitsForAHistoryThatIsBehind` holds the history back. `HistoryRollbackTest.theSnapshotOfARollWaitsForTheHistoryAfterARollback` runs the command on real nodes, where the history may happen to keep up.

## Cost

A roll of a venue that has ever switched stops before its first node if a running history stays behind for five minutes.
