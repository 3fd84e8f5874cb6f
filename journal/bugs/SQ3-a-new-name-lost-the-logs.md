# SQ3: Changing `name` in the cluster file made every log count as lost

Status: fixed.

Found by: the outside test of the sequencer and the stream.

## How it showed

After a clean stop `name` was changed. All sequencers opened empty logs and marked themselves as having lost data, which the old name did not undo.

## Cause

The Raft group, and so the log's directory, is derived from the name.

## Fix

A sequencer that finds only a log of another name exits with 78, and says why. Going on with the log that it finds was rejected, because Ratis's messages name the group, and an emptied member would take the new one.

The same test saw a node that had lost only its file `format` blame release 0.1.0 and advise a new cluster. It now names the lost file.

## Test

`RaftFilesTest.aLogIsNotTakenForLostBecauseTheClusterHasBeenRenamed`. On real processes the venue had a leader again under the old name.

We also changed other keys on a stopped venue, and started its sequencers and relays. Four settings of the log, all ports, and two swapped IDs worked. Another `cluster_id` was refused with 78, and a sequencer with a new ID said that it was no member. Each time the original file worked again. That is not in the build.

## Cost

A cluster cannot be renamed.
