# LM6: Risk replicas that wait for room fill the disks further

Status: open.

Found by: a tester, on release 0.6.0.

## How it showed

In the compact layout, disks were so short that the snapshotters waited. The risk replicas then put about 360 roll calls a second into the sequence, which is 7 GB a day.

## Cause

A core that stands still for its archive counts as far behind, and then calls the roll every 4 ms. Nothing asks whether the disks are full.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
