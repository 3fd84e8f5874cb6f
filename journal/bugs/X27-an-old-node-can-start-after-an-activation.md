# X27: An old sequencer, relay or front end can start after an activation

Status: open.

Found by: a reading of the manual.

## How it showed

Until the version is final, nothing refuses such a node.

## Cause

Links go by the final version, so that an activation can be rolled back.

## Fix

There is none yet.
