# FX6: A reset behind a burst hung the FIX session

Status: fixed.

Found by: a model's test of FIX on real processes, at f7269d1f2.

## How it showed

An engine sent 4,000 bids, a mass cancel and a reset while the leader was paused. It got no report, 2,731 bids stayed open, and the cancel was never passed on.

## Cause

A reset waits for the outcomes of all earlier requests. Only so many may be underway, and one stopped counting when its report was written. No report is written until the reset is done.

## Fix

While no report can be written, a request counts only until its outcome.

## Cost

The reports of such a burst come all together after the reset.

## Test

`FixDisconnectTest.alsoBehindABurstAndBeforeAReset`.
