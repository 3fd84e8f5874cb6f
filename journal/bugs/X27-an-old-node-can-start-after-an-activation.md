# X27: An old sequencer, relay or front end can start after an activation

Status: fixed.

Found by: a reading of the manual.

## How it showed

An old sequencer, relay or front end could be started after an activation, and nothing noticed. `cluster-version --finalise` then succeeded, which halts every such node. With two old sequencers that stops the venue.

## Cause

Links go by the final version, and only the activation asked the nodes for theirs.

## Fix

`--finalise` is refused while such a node runs, and names it.

The start itself stays allowed. These nodes have no core, and make their bytes by the final version. If the new release of one of them is what has failed, the old one is also the only way to get a rollback sequenced.

## Test

`ClusterVersionCommandTest`, in which an old sequencer becomes ready under the new version and holds back the finalisation.

## Cost

None.
