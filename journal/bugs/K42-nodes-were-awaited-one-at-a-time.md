# K42: `awaitReady` asked nodes one at a time, and ran out of patience

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

A test failed with `not ready after 120 s`, naming nodes that had been live for 49 s.

## Cause

The wait stopped at the first node that was not ready. A node's first answer is slow, so those delays added up.

## Fix

`Cluster.awaitReady` asks all nodes at once.

## Test

`AwaitReadyTest`, in which the first node becomes ready only once the last has been asked.

## Cost

None.
