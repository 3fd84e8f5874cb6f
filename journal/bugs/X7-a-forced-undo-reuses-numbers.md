# X7: A forced undo of a migration gives up records and reuses their numbers

Status: fixed.

Found by: a reading of the manual.

## How it showed

`migrate --undo --lose-new-records` returns to where 0.2.0 stopped. It does not say which records it gives up, and later records get their numbers.

## Cause

Release 0.2.0 cannot execute the newer records. Since [UP1](UP1-an-undo-deleted-a-replicas-new-files.md), all the newer files are kept.

## The first fix

An undo without `--lose-new-records` is refused as before, but now names the last record that would be given up, its time, and the `replay` command that prints the records. A forced undo says the same of each stream that it has set aside.
It says "at least", because a node's stream can be behind the sequencers' logs after a power cut.

## Why the rest stayed

| Way | Why not |
|---|---|
| Give the newer records to release 0.2.0 | The first of them begins a timeline, which it does not know. It also computes by other rules, so it could not repeat the responses that clients have had |
| Have it skip the used numbers | Clients go by their sessions' response numbers. They resume at the next one, so they would pass over the loss just as silently |
| Have it tell clients | It has no timelines and no notice of lost history, and a release cannot be changed |
| Refuse every forced undo | An operator would have no way back from a release that does not work for them |

These were weighed by reasoning, and not built.

## Fix

`--lose-new-records` is gone, so an undo either loses nothing or is refused. [Journal 851](../851-removing-the-unsafe-ways.md) has the other options.

## Test

`MigrationFaultsTest.nothingThatTheNewReleaseHasConfirmedCanBeUndone`.
