# KM3: A corrected node ID is refused

Status: fixed.

Found by: the outside test of the mended commands, at be5c88f5.

## How it showed

A sequencer with a directory of 0.4.0 was started once with a mistyped ID. It then refused its true ID, and advised putting the wrong one back. Deleting the file `node` made it ready again.

## Cause

The mend of CM10 writes the ID down at the start, before the venue has accepted it.

## Fix

The ID is written down only when the node is ready, and is a voter or a witness under that ID.

## Test

`MistypedIdTest`, for a sequencer and for a matching replica.

## Cost

A matching replica that has never been a witness can be renumbered, which does no harm.
