# X37: Losing a zone in an overload makes orders late

Status: open.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

Orders waited or were refused after 2 s, and the zone's replicas needed 20 s to catch up.

## Cause

Nothing bounds the work that the venue owes to sessions that move.

## Fix

There is none yet.
