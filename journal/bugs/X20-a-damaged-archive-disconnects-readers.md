# X20: A damaged archive beside a fenced snapshotter disconnected readers

Status: fixed.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

With simulated seed 66102381 at 6567adbf, both front ends sent their readers away.

## Cause

The archive played no part. Its node was stopped for the damage at record 383, and the fenced one came back 7 ms later, at 385. Both were risk replicas, so the front ends for queries had a gap of two records, although that role has no output to miss.

## Fix

A gap within one timeline is bridged for queries, market data and drop copy ([journal 760](../760-bridging-a-gap.md)).

## Test

`OutputGapTest` forces the scene, by killing both risk replicas and by resetting the links of each role. Those four cases failed before. It also runs the seed, which has long played another scene.

## Cost

None while a link is sound.
