# CE4: An isolated pool hid money from a bust

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

The proceeds of a sale went into an isolated position at a leverage of 1, and the venue paid them in the bust.

## Cause

Only reversals looked into isolated pools.

## Fix

Both corrections gather in the same way.

## Cost

A bust can take an isolated position down to its listed margin.

## Test

`NoGiftsTest.anIsolatedPositionHidesNothingFromABust`.
