# D18: A wiped member that was started with `--new-cluster` counted as intact

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

By reading: if a second disk was lost while that member caught up, it and a laggard went on without an acknowledged order, where they should have waited.

## Cause

The flag suppressed the member's knowledge that its disk was empty, until it had caught up.

## Fix

The flag ends as soon as the member sees any log with entries, its own or a peer's.

## Test

`RejoinGuardTest.aWipedMemberThatIsToldThatTheClusterIsNewOwnsUpOnceItSeesALog`, which failed before. There is no reproduction.

## Cost

None.
