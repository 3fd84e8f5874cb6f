# BB1: Two drains beside one short disk cancelled every order

Status: fixed.

Found by: the outside test of the mends to the operator's tools.

## How it showed

Of five sequencers, one was short of disk. Two others were each called ready to stop, and the venue halted once they had.

## Cause

The check of [MA5](MA5-drain-ignored-short-disks.md) counted the room of a node that had already been drained.

## Fix

Another node's room counts only while it is ready, which a drained one is not.

## Test

`StopSafetyTest.theRoomOfARelayThatHasBeenDrainedDoesNotCount`, which failed without the fix.

## Cost

None.
