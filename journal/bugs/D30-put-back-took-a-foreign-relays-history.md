# D30: `put-back` took another history from a relay, over a sound log

Status: fixed.

Found by: a model's test of the fix for R29, on real processes.

## How it showed

One relay had the disk of an earlier cluster that had got further. After a power cut the sequencers asked for `put-back`, since that relay held more than they did.
With two of their disks lost, the command replaced the survivor's history by the other cluster's, and a confirmed deposit was gone. With none lost it refused, but had already given a sound sequencer the other cluster's origin, and no leader came.
A relay with a longer history from before a restore lost a deposit too, with every disk sound and no `override`.

## Cause

If the relay's records do not follow the log's end, which may never have been committed, `put-back` starts from the checkpoint. It then held them against nothing that came later.
A young venue has no checkpoint, and every first block follows that. The origin was set by that block as it was read.

## Fix

A first fix held the relay against the sequencer's origin, its stream and the last block of each relay that answered within 3 s. A relay that nothing contradicted was still believed, as when the sound one was down.

Now every relay has to answer unless the operator names it as lost, and each says in which timeline its stream ends ([210](../210-timelines.md)). The command refuses if any relay or sequencer has forked from the relay that it would take.
Another cluster's relay does not start. A relay whose last records the sequencer knows to have been given up no longer holds up a start at all.

## Test

`WrongRelayTest.evenIfThatRelayIsDown`, which was expected to fail, and the three cases before it. `TimelineTest.putBackGoesWithoutOnlyThoseRelaysThatAreNamedAsLost` and `aRelaysDiskFromBeforeARestoreHoldsNobodyUpAndIsCutBack`.
On real processes, with all three sequencers emptied and one relay on a longer, abandoned branch, the command refused twice and then put the sound relay's records back.
