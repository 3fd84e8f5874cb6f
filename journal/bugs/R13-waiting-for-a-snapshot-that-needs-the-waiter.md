# R13: A witness that the venue was waiting for waited 4 s for a snapshot that could not be certified without it

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

With one witness down and another fenced, loading took 4.0 s if the last snapshot was old.

## Cause

The snapshotter took the request while it still counted as current, and nothing but its patience ended the wait.

## Fix

It answers that there will be none as soon as certification has stalled for 250 ms.

## Test

`ReplicaReturnTest.aWitnessDoesNotWaitForASnapshotThatOnlyItCouldCertify`. The reproduction says that the bug is gone.

## Cost

None.
