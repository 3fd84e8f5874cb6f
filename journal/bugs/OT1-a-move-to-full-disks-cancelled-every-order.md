# OT1: A move to full disks cancelled every order

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

With an arbiter, `move` succeeded although the other site's relays had full disks, and every order was cancelled.

## Cause

The check was in the command line, on the branch that changes the members.

## Fix

Each sequencer reports the level of its own disk and of its site's relays. The leader checks those wherever the lead or the votes would cross to another site (`DiskOutlook`), and the command line no longer does. A leader whose site cannot trade does not hand over to full disks either. After the loss of a site there is no choice.

## Test

`DiskOutlookTest`.

## Cost

Four flags in a survey. Nodes of release 0.6.0 report no level, so during a roll their disks count as ample.
