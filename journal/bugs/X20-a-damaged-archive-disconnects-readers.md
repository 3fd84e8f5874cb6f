# X20: A damaged archive beside a fenced snapshotter disconnects readers

Status: open.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

With simulated seed 66102381 at 6567adbf, both front ends sent their readers away.

## Cause

By reading, `SupplyWatch` takes one fenced supplier and one stalled supplier for being cut off.

## Fix

There is none yet.
