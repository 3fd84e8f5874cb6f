# X25: A session that resumes from far back can wait for the archive

Status: open.

Found by: the work that [journal 521](../521-catching-up.md) describes.

## How it showed

Sessions once waited 40 s for responses that had left memory and were not yet in an archive.

## Cause

Both snapshotters were behind or down, and that wait has no end.

## Fix

There is none yet.
