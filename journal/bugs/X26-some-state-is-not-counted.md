# X26: Some state is not counted against the heap

Status: open.

Found by: the work that [journal 630](../630-request-ends-are-bounded.md) describes.

## How it showed

With a million sessions on FIX and the web API, up to 270 MB lie outside the footprint. When the state is nearly full, a cold restart can also change the web ID of a finished order, which is X8.

## Cause

The rows that name each session's requests in earlier timelines are bounded apart from the footprint.

## Fix

There is none yet.
