# X36: Liquidation waits for bids

Status: open.

Found by: the work that [journal 650](../650-liquidation-waits-for-bids.md) describes.

## How it showed

In a steep fall, accounts waited 2 to 5 s.

## Cause

An account is deleveraged only once it is below half of its margin.

## Fix

There is none yet.
