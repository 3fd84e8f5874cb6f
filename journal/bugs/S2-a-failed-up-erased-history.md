# S2: A first `up` that failed erased history that it had not made

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

With the cluster file moved aside, `up` started on the old directories with a new password, failed, and deleted them all.

## Cause

Only the cluster file was looked for, and the clean-up took everything else to be its own.

## Fix

A cluster is not made where anything that `erase` would delete exists. Making `run/` is atomic, so of two commands at once one stops before it writes.

## Test

`EraseTest.aNewClusterIsNotMadeOverAnOldOnesFiles`, seen to fail first. The reproduction says "gone".

## Cost

None.
