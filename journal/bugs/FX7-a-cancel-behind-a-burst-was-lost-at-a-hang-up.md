# FX7: A FIX cancel behind a burst was lost at a hang-up

Status: fixed.

Found by: a model's test of FIX on real processes, at f7269d1f2.

## How it showed

An engine sent 4,000 bids and a mass cancel, and hung up in good order. 2,731 bids stayed open.

## Cause

That of [FX6](FX6-a-reset-behind-a-burst-hung-the-fix-session.md): with no connection no report is written, so no more requests were passed on.

## Fix

A flow that has outlived its connection counts a request only until its outcome.

## Cost

None.

## Test

`FixDisconnectTest.alsoBehindABurstAndBeforeAReset`.
