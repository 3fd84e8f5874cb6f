# KN10: A restore revived a revoked key

Status: fixed, once cluster version 6 is final.

Found by: a review of the known losses, and then shown on real processes.

## How it showed

A key was revoked just after a backup. The venue was restored from that backup and started, and the key placed an order.

## Cause

The revocation was among the lost records, and a restored venue opened its books at once. So did one that went on after an override.

## Fix

A timeline with the cause `Restored` or `RecordsGivenUp` puts the books into cancel-only. No book can be opened or listed, and nothing can be withdrawn, until an administrator has given `meridian confirm-access`. See [930](../930-a-restored-venue-waits-for-its-operator.md).

## Test

`HoldsTest` in `core/scenarios`, and `BackupTest` and `OldDisksTest` on real processes. The fuzzer holds the core against the reference model.

## Cost

A restore or an override needs two more commands before anybody trades. The venue still cannot say which keys were revoked.
