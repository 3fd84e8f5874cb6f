# BB4: A restored copy's records displaced the venue's in a backup

Status: fixed.

Found by: the outside test of the fixes to backups.

## How it showed

A copy was backed up by mistake into its original's place, whose manifest was by release 0.3.0. The venue's backup went on for long, and `--verify` called the copy's short history sound.

## Cause

A place knew its venue only by the addresses in its manifest, and release 0.3.0 wrote none. The fix for BK5 then let any new timeline win a fork.

## Fix

Such a manifest still has the cluster file, so the addresses are now taken from that, and the copy is refused.
A place that an earlier release has already mixed is not guessed at. Unless the winner is a promotion, a fork is settled only if the manifest has addresses and the losing branch has at most two parts. Any other is refused as damaged, as in release 0.4.0.
A first fix had only the limit of two parts, which left a shorter branch to be displaced.

## Test

`BackupPlaceTest.aRestoredCopyNeverTakesOverAPlaceWhoseManifestHasNoAddresses`.

## Cost

A venue that has moved all its sequencers since its last backup by 0.3.0 needs a new place, as it does after one by 0.4.0.
