# LM2: FIX heartbeats fill a halted venue's disks

Status: open.

Found by: a tester, on release 0.6.0.

## How it showed

A venue had halted for full disks, and 4,000 FIX engines stayed logged on with a heartbeat each second. With a mark of 32 MB, every sequencer and relay died of a full disk 70 s later.

## Cause

Each session message of a FIX engine becomes a record, and only the front end for orders looks at the disks.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
