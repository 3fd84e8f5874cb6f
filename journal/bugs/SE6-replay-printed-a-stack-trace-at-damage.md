# SE6: `replay --files` printed a stack trace at damage

Status: fixed.

Found by: a reading of the mends of the relays.

## How it showed

It ended with an exception at a gap in the files, and did not say that records follow.

## Cause

Damage was not among the failures that commands expect.

## Fix

It names the damaged record and the next that can be read, and exits with 1.

## Test

`ReplayFilesTest.aGapIsNamedWithTheRecordThatFollowsIt`.

## Cost

None.
