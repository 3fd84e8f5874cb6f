# BK8: A planned move lost responses that were within the retention period

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

A standby joined a venue that had dropped its first records, and its snapshotters started last. After `move`, a trader was told that a response of some minutes ago was gone.

## Cause

An empty snapshotter starts from the earliest snapshot, but asked the other site only if its own had none. The matching replicas had fetched the newest by then. The search for gaps that a replay could fill had the same limit.

## Fix

Both now ask both sites, so a standby that already has such a gap fills it. `move` waits until no snapshotter of the site has a gap that the stream can fill.

## Test

`LateStandbyTest`.

## Cost

While an archive has a gap, its snapshotter asks the other site's replicas for their lists once a second.
