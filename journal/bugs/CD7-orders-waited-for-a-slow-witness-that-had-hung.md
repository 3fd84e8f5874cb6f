# CD7: Orders waited for a slow witness that had hung

Status: fixed.

Found by: a model's test of [TW1](TW1-a-slow-third-witness-stalls-a-failover.md)'s fix on real processes. No release had it.

## How it showed

At 6,000 requests a second, one witness was starved for 6 s and then hung. Orders waited over 800 ms, and up to 1,850 were rejected as `Overloaded`.

## Cause

The limit on admission was lifted at a pause only for a witness that had been keeping up. For one that was behind it stood still for a second, so that a short pause would not let a flood in.

## Fix

The limit is lifted whenever the witness has stood still for 150 ms.

## Cost

A witness that keeps pausing for longer than that is held less closely.

## Test

`SlowWitnessTest.andNobodyWaitsForItUntilThen`.
