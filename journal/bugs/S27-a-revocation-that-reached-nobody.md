# S27: `status` did not warn of a revocation that had been copied to no machine

Status: fixed.

Found by: a model that followed the runbooks.

## How it showed

In following the runbook for a stolen key. After `meridian keys --revoke`, and before the list was copied, the key still worked everywhere and `status` gave no warning.

## Cause

It compared the nodes' lists only with each other.

## Fix

It compares them with the list on the operator's machine too. The alert `RevocationMissing` sees only nodes, and the runbook now says so.

## Test

`KeyChangeTest.aRevocationThatHasReachedNoMachineIsWarnedOf`, which failed first.

## Cost

None.
