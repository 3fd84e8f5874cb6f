# BK13: A backup stored a snapshot of an abandoned timeline

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

One snapshotter outlived its site, with a snapshot that the promotion had lost. A backup copied that and exited with 0, and `restore` refused it.

## Cause

Snapshots and chunks of output were chosen by their numbers alone.

## Fix

Each file's timeline is held against those of the stored stream. A restore passes over such a snapshot in an older backup, and starts from the one before it.

## Test

The last assertions of `TwoSiteBackupTest`, and `BackupPlaceTest.whatTheBackupOfAnAbandonedHistoryStoresLateIsPassedOver`.

## Cost

A snapshot's timeline is inside it, so an abandoned one is fetched before it is passed over.
