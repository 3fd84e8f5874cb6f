# S30: A backup of hard links was written over

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

A stopped cluster was backed up with `cp -al`, and then traded on. When the backup was restored, every sequencer called its log damaged, and the venue waited for an operator.

## Cause

Only spare files were checked for links. A node reopens its newest stream file, its Raft log and the mark of what is fsynced, and writes to them where they are.

## Fix

Before a node opens anything, it replaces each such file that has another name with a copy (`LinkedBackup`).

## Test

`LookingBackTest.aBackupOfHardLinksStaysAsItWasTaken`, which was seen to fail first.

## Cost

The first start after such a backup copies the Raft log and up to two stream files, and fails if the disk has no room for them. A link that is made while the node runs is to a file that is still being written, which no node can prevent.
