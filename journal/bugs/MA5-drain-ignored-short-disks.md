# MA5: `drain` allowed a stop that cancelled every order

Status: fixed.

Found by: the outside test of faults of machines.

## How it showed

One sequencer's disk was full, and `drain` called another ready to stop. Ten seconds after that stop, the venue cancelled every order with `DisksFull`. Relays did the same.

## Cause

The check of a stop ignored disks, although the core counts a silent node as having no room.

## Fix

It works out the venue's level of disk with and without the node, and waits if the stop would raise it. A node that is itself short may still stop, so that it can be given a larger disk. `ready-to-stop`, `upgrade` and `deploy/roll` share the check.

## Test

`StopSafetyTest.aSequencerStaysWhileAnotherIsShortOfDisk` and `andARelayWhileHalfOfThemAre`, which failed without the fix.

## Cost

A roll waits while a disk that the venue would need is short.
