# KM2: A dead backup blocks the finalisation

Status: open.

Found by: the outside test of the mended commands, at be5c88f5.

## How it showed

The machine of a backup of 0.4.0 died without closing its link. `cluster-version --finalise 5` was refused for all of the 94 s in which it was tried, because that tool "is connected".

## Cause

The mend of OP3 counts an older tool until its link closes, and the node had not closed the silent link.

## Fix

There is none yet. The mend of OP3 stays, since a backup that stops unnoticed is worse.

## Test

It has none yet.
