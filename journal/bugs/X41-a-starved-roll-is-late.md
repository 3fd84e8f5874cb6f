# X41: A roll on starved processors is late

Status: open.

Found by: the work that [journal 550](../550-what-a-planned-restart-costs.md) describes.

## How it showed

One roll had waits of 40 s, and another ran out of time.

## Cause

Starvation alone reproduces it.

## Fix

There is none yet.
