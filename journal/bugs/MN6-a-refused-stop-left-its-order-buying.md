# MN6: A refused stop left its order buying

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

An attached stop-limit was refused at its release. Its order, a tenth filled, then bought the rest with no stop.

## Cause

The parent was cancelled only if the stop passed its checks.

## Fix

It is cancelled before those checks, and also whenever the venue cancels one of its stops. An expired stop is cancelled by the next tick, so its order can still fill for up to 100 ms.

## Cost

None.

## Test

`StopLossTest.anOrderStopsBuyingWhenItsStopIsRefused` and `orHasExpired`.
