# OT10: The lead returned to a drained sequencer

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

While the arbiter was being taken out of the cluster file, the last sequencer with the old file could not be drained.

## Cause

A leader with the new file missed the arbiter, which it does not dial, and handed over to the member that still reached it.

## Fix

A voter that a member's file does not list is not missed.

## Test

`PartialCutTest.aLeaderDoesNotMissAVoterThatItsFileNoLongerLists`.

## Cost

None.
