# KM2: A dead backup blocks the finalisation

Status: fixed.

Found by: the outside test of the mended commands, at be5c88f5.

## How it showed

The machine of a backup of 0.4.0 died without closing its link. `cluster-version --finalise 5` was refused for all of the 94 s in which it was tried, because that tool "is connected".

## Cause

The mend of OP3 counts an older tool until its link closes, and the node had not closed the silent link.

## Fix

The kernel now ends an older tool's link once its machine has been silent for 10 s, whether or not the link is idle.

## Test

`PeerHandshakeTest.anOlderToolCountsUntilItsMachineDies`.

## Cost

An older backup that leaves its socket full for 10 s loses its link too, and is not counted until it has dialled again.
