# X14: A check reported wrong reports during a move on full processors

Status: fixed in the test. What that run heard cannot be proved, since its record is gone.

Found by: the work that [journal 472](../472-runs-of-the-check-of-version-4.md) describes.

## How it showed

The outsider's `standby seed=4713` reported a wrong report, a gap in a stream and an unanswered request, over the web API and FIX.

## Cause

It is not proved. The venue was minutes behind, and the web and FIX clients leave about a minute after the load ends. By a reading of the checker, that alone gives all three verdicts: `wrong-report` and `stream-gap` also fail when what a client heard is right, but ends early. The run's record is gone, so that cannot be checked.

That reading was later tried. With the FIX and web servers paused until their clients had left, a calm run gave the same three verdicts, although no report differed.
It shows that lateness is enough for those verdicts, and not that the first run had nothing else.

## Fix

A record that is right but ends early now fails as `reports-short` or `stream-short`. It still fails the run, because a venue that stops sending looks the same. `wrong-report` and `stream-gap` now always mean that something was wrong, skipped or repeated, so if this comes again, its name will say which it is.

One of two runs of that scene also gave `rejected-executed`, and its evidence was not kept. That check also failed for an order whose owner had left before any answer, which the scene can cause. Such an order now fails as `executed-untold`.

## Test

`testing/outsider/annex/test_short_records.py` gives both checks every short form of a record, and eight wrong ones, some of which also end early. The short ones failed as wrong without the fix.
