# MA7: A running history never said that its records had expired

Status: fixed.

Found by: the outside test of machines' faults, at 24bad843.

## How it showed

A node was held up until the stream had dropped its next record. It went on saying only that the database was behind, while further records expired.

## Cause

Only a start compared the database with the stream's oldest record.

## Fix

The role compares them whenever it has applied nothing, and then stops with the same reason as at a start.

## Test

`HistoryLagTest.itSaysWhenTheRecordsThatItNeedsHaveExpired`, which failed before.

## Cost

None.
