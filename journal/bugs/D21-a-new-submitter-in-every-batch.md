# D21: One link could send each batch under a new submitter's name, and have every sequencer search its whole table for each

Status: fixed.

Found by: a model's review of the fix for D17.

## How it showed

In an attack on the fix of D17. It takes a node's key, such as that of a front end that has been taken over.

## Cause

The leader checked that a link's batches were numbered in turn, but not that they were one submitter's. Numbering looks at every row to find a new submitter a place, and there are up to 8,192 for each node. So a few dozen bytes cost every sequencer thousands of steps, and again at each replay. They also pushed the node's real submitters out of the table.

## Fix

A link keeps to the submitter of its first batch, or is closed. A new name now costs its sender a connection.

## Test

`IntakeTest.aLinkCannotSendEachBatchUnderANewName`, which failed before. There is no reproduction, and the delay that it could cause was not measured.

## Cost

None.
