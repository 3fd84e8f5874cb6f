# X50: Five fixes had no test

Status: fixed.

Found by: the outside reading of the journal.

## How it showed

Each fix's own entry admitted it.

## Cause

They were found by reading, or showed only as speed.

## Fix

The first four tests below were seen to fail with their fix taken out.

| Fix | Test |
|---|---|
| [The kind of a ring is part of its key](../402-void-orders.md) | `RingKeyTest`, which is new |
| [A revocation's directory is synced](S28-a-revocation-was-lost.md) | `RevocationDurabilityTest`, which is new and follows the command's system calls |
| [History goes only as far as the archives](R18-a-replaying-snapshotter-lost-output.md) | `AbsentSnapshottersTest.aSnapshotterReleasesNoHistoryWhoseOutputItsDeathWouldLose`. It passes if only the snapshotter's own limit is taken out, since history now also waits for a second archive |
| [The history hears of the head on links of its own](../232-the-history-role.md) | `HistoryLagTest`. It fails because those links now also bring venue time, and it does not measure speed |
| An unreachable leader gives way | See [S44](S44-a-drain-deposed-a-healthy-leader.md) |
