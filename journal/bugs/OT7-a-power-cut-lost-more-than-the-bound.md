# OT7: A power cut lost far more than `max_loss_ms`

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

With a bound of 500 ms, a promotion after a power cut at all places lost 9 s of confirmed orders.

## Cause

The leader renewed its lease on a relay's last record, which was only in memory, and a relay never forced its stream by time.

## Fix

A relay's status says how many of its records are not forced, and the lease counts only the rest. Where the cluster file accepts a loss, relays force every 25 ms.

## Test

`ForcedEndTest.onlyWhatIsFsyncedCountsAndNothingBehindAFence`.

## Cost

Up to 40 fsyncs a second at each relay of such a venue, off the order path. The bound must now allow for an fsync at the other place. A relay of release 0.6.0 counts as before, so that a roll does not stop the venue.
