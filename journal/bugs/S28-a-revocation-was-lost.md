# S28: Of several `keys --revoke` at once, one was reported as done and lost

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

Six revocations ran at once, and all succeeded. One key was missing from the list and was still obeyed. It could not be revoked again, since its certificate had been deleted.

## Cause

Each command read the list, added to it and replaced it, with no lock. The other `keys` commands had the same race. Nor was the new list's name made durable before the certificate was deleted.

## Fix

Every change of keys holds a lock on `keys/.lock` (`KeysLock`), and each file's directory is synced when the file has been replaced.

## Test

`KeysAtOnceTest`, which was seen to fail first. `RevocationDurabilityTest` covers the sync of the directory.

## Cost

A `keys` command waits for another. Commands on different copies of the directory still know nothing of each other, so keep one.
