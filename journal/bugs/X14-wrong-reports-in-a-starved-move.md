# X14: A check reported wrong reports during a move on full processors

Status: open.

Found by: the work that [journal 472](../472-runs-of-the-check-of-version-4.md) describes.

## How it showed

The outsider's `standby seed=4713` reported a wrong report, a gap in a stream and an unanswered request, over the web API and FIX.

## Cause

It is not proved. The venue was minutes behind, and the web and FIX clients leave about a minute after the load ends. By a reading of the checker, that alone gives all three verdicts: `wrong-report` and `stream-gap` also fail when what a client heard is right, but ends early. The run's record is gone, so that cannot be checked.

## Fix

There is none yet, and no test that fails.
