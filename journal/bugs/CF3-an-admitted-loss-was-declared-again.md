# CF3: A loss that had been admitted was declared again

Status: fixed.

Found by: a test of the changes to two sites, on real processes.

## How it showed

A venue was restored to before its last restart, and later restarted. A backup that was started on its old place then closed the books, and did so again after each restart.

## Cause

The backup's timeline was one that the history never knew. The leader took it to have parted as late as possible, and so overlooked the restore. No release had this.

## Fix

For such a timeline, any admitted loss that the stream still shows counts as the admission.

## Test

`HiddenLossesTest`. The scene passed once on real processes.

## Cost

A real loss goes unnoticed if only such a timeline proves it, and another loss was admitted within the retention period.
