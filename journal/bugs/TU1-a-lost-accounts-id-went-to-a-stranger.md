# TU1: A lost account's ID went to a stranger

Status: fixed before any release.

Found by: restoring a backup from before a sign-up, while a program went on repeating that customer's deposit.

## How it showed

The next customer got the same account ID, and then the first one's deposit.

## Cause

The back office gives the ID above the highest, and a restore lowers the highest.

## Fix

After a loss of records, the back office signs nobody up until `meridian confirm-access`. That command and the runbook ask the operator first to open an account above every ID that was given out.
The venue cannot know how many were lost. IDs in a range for each timeline would cost memory for every number that is skipped, and a name for accounts that holds the timeline would leave bare numbers as unsafe as before.

## Test

`BackupTest.aContinuousBackupOutlastsFaultsAndEveryDisk`.

## Cost

Sign-ups wait for the operator, as withdrawals do. One who confirms without that step can still meet the bug.
