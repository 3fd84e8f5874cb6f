# X49: No build ran the checkout beside release 0.4.0

Status: fixed.

Found by: cutting that release ([journal 642](../642-what-a-cut-changes.md)).

## How it showed

`ReleaseUpgradeTest` went on rolling from 0.3.0.

## Cause

It takes the newest release with an older cluster version, and the checkout had none newer than 0.4.0.

## Fix

Cluster version 5 exists, so every build now rolls from 0.4.0, activates version 5, goes back and finalises it.

## Test

`ReleaseUpgradeTest`. It now expects a stop, a quote and an order with an expiry to survive the way back, since version 4 holds them.

## Cost

No build goes back from version 4 to 3 on real processes any more. The tests of the core still do.
