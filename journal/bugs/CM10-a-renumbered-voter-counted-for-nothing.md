# CM10: A sequencer or a witness with a new ID ran, and counted for nothing

Status: fixed.

Found by: the test that changes each key of the cluster file ([770](../770-two-tables-of-faults.md)).

## How it showed

With its `id` changed on a stopped venue, the only witness started, and no order was answered. A sequencer started and never became ready. Neither named the cause.

## Cause

The venue knows its voters by their IDs, and a node's directory did not say whose it was.

## Fix

A sequencer or a matching replica notes its name and ID in the file `node`, and exits with 78 if the cluster file gives that name another ID. A directory that was copied from a node of another name is taken as before.

## Test

`ChangedClusterFileTest`.

## Cost

A directory is guarded only from its first start on this release.
