# KN11: One bad read of its place ended a continuous backup

Status: fixed.

Found by: a lead of [850](../850-leads-left-at-0.5.0.md), and then shown on real processes.

## How it showed

The place gave a manifest that was cut short for 10 s, and then the sound one. The backup had exited with 1.

## Cause

After any failure the backup reads its place again, with the checks that it makes at its start. It took each of their refusals for lasting damage. A listing that lacked an old part ended it too.

## Fix

Once it has started, whatever it finds wrong with its place only stops it from storing. It says why, and reads the place again every 2 s.

## Test

`BackupPlaceTest.andForAManifestThatReadsBadlyForAWhile`.

## Cost

Lasting damage no longer ends the process. `BackupLate` pages for it, as it did before.
