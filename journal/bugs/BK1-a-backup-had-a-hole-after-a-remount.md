# BK1: A continuous backup had a lasting hole after its volume was remounted

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The volume was unmounted for five seconds. The backup gave no warning, its age stayed at 1 s, and a later single `backup` succeeded. `restore --verify` then found that no object had record 764.

## Cause

Writes went on beneath the mount point. Afterwards the manifest on the volume was replaced by one that counted them, and no later run compared it with the parts.

## Fix

The stream grows only while the manifest is the one that the process last saw, and an object counts only once it has been seen beside the part before it ([710](../710-what-a-backup-believes.md)).
Every start lists the place, and copies again whatever is missing of the stream or the output, which mends backups of earlier releases too. A continuous backup repeats the listing from time to time.

## Test

`BackupPlaceTest.aContinuousBackupWaitsForItsVolume` and `theNextBackupStoresAgainWhateverHasGone`.

## Cost

Each part takes six more small requests to the store. Listings take at most half a percent of the time.
