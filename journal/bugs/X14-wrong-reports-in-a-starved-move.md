# X14: A check reported wrong reports during a move on full processors

Status: open.

Found by: the work that [journal 472](../472-runs-of-the-check-of-version-4.md) describes.

## How it showed

The outsider's `standby seed=4713` reported a wrong report, a gap in a stream and an unanswered request, over the web API and FIX.

## Cause

It is not known. Starvation was suspected, and not shown.

## Fix

There is none yet.
