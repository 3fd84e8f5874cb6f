# UL5: A promotion dropped entries that a survivor had fsynced

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

An entry that the arbiter had acknowledged, but not yet heard to be committed, was given up although the old leader may have confirmed it.

## Cause

That of [OT2](OT2-a-promotion-dropped-what-the-logs-held.md).

## Fix

The same. A log's entries count whether or not they are known to be committed. One that never was had no outcome, so either outcome is right.

## Test

`DisasterTest`, whose traders are still sending when each disaster comes, and `fence.pml`.

## Cost

None beyond that of OT2.
