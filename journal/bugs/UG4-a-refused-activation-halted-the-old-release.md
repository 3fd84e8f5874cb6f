# UG4: An activation of version 5 that was refused halted release 0.4.0

Status: fixed.

Found by: the outside test of upgrades.

## How it showed

`cluster-version --activate 5` was refused for lack of heap, and the operator went back to 0.4.0. A replica of that release then halted with "the venue needs cluster version 5".

## Cause

The fix of [CR3](CR3-version-5-could-shut-out-every-spot-bid.md) added a check to `SetVersion`. That record is decided under version 4, so the old release, which lacks the check, took it for accepted.

## Fix

The core decides that record as 0.4.0 does. Replicas show `too_full_for_version_5`, and the command refuses before it sends anything.

## Test

`MemoryTest.butTheCoreItselfRefusesNoActivationForMemory` failed without the fix. The command's refusal was checked on real processes, and has no test in the build.

## Cost

A program that sends `SetVersion` itself can activate version 5 on a venue that is too full for it. Orders then get `VenueFull` until the heap is enlarged, or the version is rolled back.
