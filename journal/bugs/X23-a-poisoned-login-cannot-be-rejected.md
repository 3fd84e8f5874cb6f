# X23: A poisoned login cannot be rejected

Status: open.

Found by: the work that [journal 227](../227-a-way-past-a-poisoned-record.md) describes.

## How it showed

If the core throws at a login, a logout or the start of a timeline, trading halts and `reject-record` refuses.

## Cause

The bookkeeping of those records, which must run, is one step with their effects.

## Fix

There is none yet.
