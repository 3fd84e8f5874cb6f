# X38: The backlog after an outage is late

Status: open.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

On a quiet machine, 47,440 requests were late after a lost quorum at peak, and 10,484 after a power cut.

## Cause

It has not been shown. Each request needs a record even to be rejected.

## Fix

There is none yet.
