# P8: A replica's warm-up could fail, so that it served cold

Status: fixed.

Found by: the outsider, at c2afe8e.

## How it showed

Once in some hundreds of starts, the scratch replica halted with an `IndexOutOfBoundsException`.

## Cause

A replica that has reached the head before its summary shows the venue as open proposes a `Genesis`, and the scratch cluster had no credential to put in it.

## Fix

The scratch cluster has its operator's credential.

## Test

`WarmUpTest.theScratchClusterHasItsOperatorsCredential`. The race itself has no reproduction.

## Cost

None.

## Review

The race was forced, by making the scratch replica propose a `Genesis` five times a second throughout. `WarmUpTest` still passed. The market's own `Genesis` is always the first record, so the replica's can never take its place.
