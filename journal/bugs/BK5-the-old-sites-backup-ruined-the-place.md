# BK5: The old site's backup ruined the place when it woke

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

A site froze with its continuous backup. The standby was promoted, and carried on in the same place. The old backup woke and stored a part with lost records, after which `restore` refused everything since the promotion.

## Cause

The writer never looked at the place again, and the reader took overlapping parts in the order of their names.

## Fix

A writer checks the manifest before each part and before each manifest. Since it can freeze just after a check, the reader also follows the digests where parts overlap, and keeps the branch that begins a new timeline ([710](../710-what-a-backup-believes.md)).
A manifest that ends in the abandoned branch is overruled, and snapshots and output of that branch are passed over. So a place that release 0.4.0 left in this state can be restored.

## Test

`BackupPlaceTest.whatTheBackupOfAnAbandonedHistoryStoresLateIsPassedOver`.

## Cost

Parts that overlap are read whenever the place is opened. One writer leaves hardly any.
