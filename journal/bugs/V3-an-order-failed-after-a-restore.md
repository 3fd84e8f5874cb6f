# V3: After a restore, `meridian order` failed although its order rested

Status: fixed. It was never released.

Found by: recording the sample of a release, whose script places an order after a restore.

## How it showed

The command printed that the order was accepted, and then exited with 1 and `history was lost`. The script took that for a rejection, and placed the order twenty times.

## Cause

To learn whether its own logout has cancelled a resting order, the command logs in again and resumes. It named no timeline, and since [U21](U21-a-nameless-client-resumed-across-a-loss.md) such a login is refused after a loss of history.

## Fix

It names the timeline of its first login.

## Test

`BackupTest.aContinuousBackupOutlastsFaultsAndEveryDisk` places such an order on the restored venue.
