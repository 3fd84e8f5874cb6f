# D2: After a failed fsync, a restarted sequencer acknowledged what was not on its disk

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

A follower halted on an I/O error, restarted, and completed a majority for an entry of which its disk held a third.

## Cause

Linux marks pages clean when their writeback fails. They read back well, and a second fsync succeeds without writing them.

## Fix

At a start, a segment with any entry beyond `raft-synced` is copied to a new file, forced and renamed into place. Reading past the page cache was the other way, but not every file system allows it.

## Test

`DamagedLogTest.entriesWhoseFsyncMayHaveFailedAreWrittenAgainBeforeTheyCount` takes the old file's contents away after the restart, and failed before. The reproduction, with a real I/O error on ext4, says that the bug is gone.

## Cost

A start after a power cut, or a kill between a write and its fsync, writes up to one segment again, and needs room for it.
