# S8: a machine set up as the runbook said obeyed operators whose keys were revoked

Status: fixed.

## How it showed

A revoked key drained a front end that had been set up again on a new machine.

## Cause

The documents left the list of revoked keys out of what to copy, and a missing list let everybody in.

## Fix

`meridian keys` always writes the list, and a node does not start without it. A running node that loses it obeys no operator, and never forgets a number that it has read.
An old copy of the list cannot be recognised on its own machine, so `status` and the alert `RevocationMissing` name the nodes that know of fewer revocations than others.

## Test

`KeyChangeTest.withoutTheListOfRevokedKeysANodeNeitherObeysNorStarts`. `S8-revoked-operator-returns` says gone.

## Cost

An existing cluster must run `meridian keys` and copy one more file.
