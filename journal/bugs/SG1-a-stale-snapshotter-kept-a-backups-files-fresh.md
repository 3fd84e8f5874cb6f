# SG1: A stale snapshotter kept a backup's files looking fresh

Status: fixed.

Found by: a reading of the backup.

## How it showed

The only snapshotter lost its relay, and went on answering. The backup got no more snapshots or output, but `meridian_backup_files_age_seconds` stayed at about ten or less. Nothing was lost, since a restore makes the output again from the stream, but it would have taken ever longer.

## Cause

A round of copying counted as complete if any snapshotter had answered.

## Fix

The age now includes the time by which the stored output lags behind the stored stream, beyond `snapshot_every_s`. Both come from the place itself, so a restart of the backup does not reset it.

Asking a snapshotter whether it is current was rejected. One at an abandoned site says that it is, and one that is saving says that it is not.

## Test

`StaleSnapshotterTest`.
