# S36: A first `up` that failed erased what had been confirmed meanwhile

Status: fixed.

Found by: a model's test of the operator's tools, by reading.

## How it showed

The venue takes requests for as long as `up` waits for its last node or sets up the example. If either then failed, every directory was deleted, with any deposit that had been confirmed.

## Cause

The clean-up took all that the cluster held to be its own.

## Fix

`up` stops the nodes and deletes nothing. It says that `down --erase` does.

## Test

`EraseTest.aFirstUpThatFailsKeepsWhatWasConfirmed`, seen to fail first.

## Cost

After a failure the operator has to erase the cluster. Another `up` would start it as it is, without the rest of the example.
