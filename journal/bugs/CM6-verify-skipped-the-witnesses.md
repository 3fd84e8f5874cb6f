# CM6: `restore --verify` skipped the check of the witnesses

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

It passed although the cluster file lacked a witness, and the restore was then refused.

## Cause

That check was made only when the nodes' files were written.

## Fix

`--verify` makes it too, against the file of `--cluster` if that is the same cluster's, and otherwise against the backup's own.

## Test

`BackupPlaceTest.aCheckRefusesAClusterFileThatARestoreWouldRefuse`.

## Cost

It now exits with 1 in that case, after it has said that the backup itself is sound.
