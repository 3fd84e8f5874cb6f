# X7: A forced undo of a migration gives up records and reuses their numbers

Status: open.

Found by: a reading of the manual.

## How it showed

`migrate --undo --lose-new-records` returns to where 0.2.0 stopped. It does not say which records it gives up, and later records get their numbers.

## Cause

Release 0.2.0 cannot execute the newer records. Since [UP1](UP1-an-undo-deleted-a-replicas-new-files.md), all the newer files are kept.

## Fix

There is none yet.
