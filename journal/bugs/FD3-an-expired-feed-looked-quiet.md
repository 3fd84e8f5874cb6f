# FD3: With one snapshotter dead, an expired feed looked like a quiet market

Status: fixed.

Found by: the outside test of readers, on a venue older than its retention period.

## How it showed

A subscriber resumed from an expired number. It got heartbeats, and no message, refusal or notice.

## Cause

The refusal waited for the word of both snapshotters.

## Fix

On the ending that [FD1](FD1-a-kept-report-could-not-be-fetched.md) added, the subscription is refused with an `oldestNumber` of 0, and the subscriber takes a snapshot. One whose replay waits for any other reason is [told that it is behind](X39-feeds-fall-behind-in-a-crash.md).

## Test

`MarketDataTest.whatOnlyAnAbsentNodeMayHaveIsRefusedWithoutNamingTheOldest`.

## Cost

A subscriber that must have every message has to ask again once the node is back.
