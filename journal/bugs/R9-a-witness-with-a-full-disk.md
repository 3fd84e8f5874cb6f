# R9: A witness whose disk was full did not come back from a fence

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

Every snapshot was "unusable: No space left on device" until room was made.

## Cause

A peer's snapshot was always fetched into a file.

## Fix

It is fetched into memory. Evidence is written only if there is room for it.

## Test

`ReplicaReturnTest.aWitnessNeedsNoRoomOnItsDisk`. The reproduction says that the bug is gone.

## Cost

While it loads, a replica takes the size of a snapshot outside the heap.
