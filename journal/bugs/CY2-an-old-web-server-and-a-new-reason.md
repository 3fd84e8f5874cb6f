# CY2: A web server of 0.4.0 cannot read a reason of version 5

Status: open.

Found by: a reading of release 0.4.0 against what cluster version 5 adds. It has not been run.

## How it showed

It has not shown yet. A read of the order history should fail if it includes an order that was cancelled with `VenueRestarted`.

## Cause

That release's `AccountHistory` passes the stored name to `CancelReason.valueOf`. Web servers are no nodes, so the activation does not ask for their release.

## Fix

There is none, and no test. The runbook restarts the web servers before the activation.
