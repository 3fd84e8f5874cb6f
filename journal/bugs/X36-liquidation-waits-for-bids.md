# X36: Liquidation waits for bids

Status: fixed for a venue with a backstop, and open without one.

Found by: the work that [journal 650](../650-liquidation-waits-for-bids.md) describes.

## How it showed

In a steep fall, accounts waited 2 to 5 s.

## Cause

An account is deleveraged only once it is below half of its margin.

## Fix

From cluster version 6, [a backstop](../1240-a-backstop.md) takes over the position of an account that has waited for 250 ms. An operator enrols its firms and sets the fund's cap.
A position closes only if somebody takes it, so accounts still wait on a venue that has no backstop, or has used it up.

## Test

`KeepingUpTest.withABackstopItDoes` and `BackstopTest`. The same scene without a backstop is still expected to fail.
