# KD3: A migrated venue refused a date as a reference, for any account and amount

Status: fixed.

Found by: the outside test of the core's last mends.

## How it showed

A venue of 0.2.0 had numbered its transfers with a counter. Under version 5, a deposit with the reference `2027-01-08` got `SimilarReference`, because transfer 46395 existed.

## Cause

The fix of [U20](U20-a-spreadsheets-reference-paid-again.md) looks a date's number up. A migrated transfer has unknown contents, and so passed for the same transfer.

## Fix

A date is like its number only if the contents are known to be the same.

## Test

`MigrationTest.aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged` makes that deposit.

## Cost

A transfer that 0.2.0 made under a date's number can be paid again under the date, as it could before.
