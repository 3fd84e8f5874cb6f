# X7: A forced undo of a migration gives up records and reuses their numbers

Status: partly fixed. The records are named, but release 0.2.0 still uses their numbers again.

Found by: a reading of the manual.

## How it showed

`migrate --undo --lose-new-records` returns to where 0.2.0 stopped. It does not say which records it gives up, and later records get their numbers.

## Cause

Release 0.2.0 cannot execute the newer records. Since [UP1](UP1-an-undo-deleted-a-replicas-new-files.md), all the newer files are kept.

## Fix

An undo without `--lose-new-records` is refused as before, but now names the last record that would be given up, its time, and the `replay` command that prints the records. A forced undo says the same of each stream that it has set aside.
It says "at least", because a node's stream can be behind the sequencers' logs after a power cut.

## Why the rest stays

| Way | Why not |
|---|---|
| Give the newer records to release 0.2.0 | The first of them begins a timeline, which it does not know. It also computes by other rules, so it could not repeat the responses that clients have had |
| Have it skip the used numbers | Clients go by their sessions' response numbers. They resume at the next one, so they would pass over the loss just as silently |
| Have it tell clients | It has no timelines and no notice of lost history, and a release cannot be changed |
| Refuse every forced undo | An operator would have no way back from a release that does not work for them |

These were weighed by reasoning, and not built.

## Test

`MigrationTest` holds both messages against a confirmed record, and runs the command that they name. `MigrationFaultsTest.goingBackKeepsWhatTheNewReleaseHasConfirmed` is expected to fail.

## Cost

The undo reads the newest file of each stream.
