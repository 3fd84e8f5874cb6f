# TO3: A planned move lost the responses that a migration had carried over

Status: fixed.

Found by: the second outside test of the operator's tools, at 24bad843.

## How it showed

A standby joined a venue that had just been migrated. After `move`, a trader was told that a response of two minutes ago was gone, although the old site still had it.

## Cause

A standby made its archive only by executing the stream, and migrated output has no stream.

## Fix

Snapshotters fill their gaps from both sites' archives. `move` waits while one of the site has a gap that another snapshotter could fill.

## Test

`LateStandbyTest`, with output that has outlived its stream.

## Cost

A new standby copies up to `output_archive_mb` each of older responses and market data over the link. A snapshotter's turn to ask its own site comes less often.
