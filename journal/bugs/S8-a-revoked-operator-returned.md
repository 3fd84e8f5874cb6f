# S8: a machine set up as the runbook said obeyed operators whose keys were revoked

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

A revoked key drained a front end that had been set up again on a new machine.

## Cause

The documents left the list of revoked keys out of what to copy, and a missing list let everybody in.

## Fix

`meridian keys` always writes the list, and a node does not start without it. A running node that loses it obeys no operator, and never forgets a number that it has read.
An old copy of the list cannot be recognised on its own machine, so `status` and the alert `RevocationMissing` name the nodes that know of fewer revocations than others.

A review found that `meridian keys` wrote an empty list if the operators' own was lost, and `--revoke` a list of one. Copied to the machines, either let the revoked back in at each restart.
Both now refuse until the list has been copied back (`KeyChangeTest.aLostListOfRevokedKeysIsNotReplacedByAnEmptyOne`).

## Test

`KeyChangeTest.withoutTheListOfRevokedKeysANodeNeitherObeysNorStarts`. `S8-revoked-operator-returns` says gone.

## Cost

An existing cluster must run `meridian keys` and copy one more file.
