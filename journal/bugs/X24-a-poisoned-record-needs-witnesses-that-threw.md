# X24: A poisoned record cannot be rejected if most witnesses died before they threw

Status: open.

Found by: the work that [journal 227](../227-a-way-past-a-poisoned-record.md) describes.

## How it showed

`reject-record` is then refused. `upgrade` also waits on a halted cluster without saying why.

## Cause

A rejection needs a majority of witnesses that have failed at the record.

## Fix

There is none yet.
