# D30: `put-back` took another history from a relay, over a sound log

Status: partly fixed.

Found by: a tester of the fix for R29, on real processes.

## How it showed

One relay had the disk of an earlier cluster that had got further. After a power cut the sequencers asked for `put-back`, since that relay held more than they did.
With two of their disks lost, the command replaced the survivor's history by the other cluster's, and a confirmed deposit was gone. With none lost it refused, but had already given a sound sequencer the other cluster's origin, and no leader came.
A relay with a longer history from before a restore lost a deposit too, with every disk sound and no `override`.

## Cause

If the relay's records do not follow the log's end, which may never have been committed, `put-back` starts from the checkpoint. It then held them against nothing that came later.
A young venue has no checkpoint, and every first block follows that. The origin was set by that block as it was read.

## Fix

The relay's first block must have the sequencer's origin, if that is known. And the relay must have the newest block of the sequencer's own stream that it reaches, since only committed entries get there.
That also refuses a history which began as the venue's. An origin is taken only if there was none, and only once the records have been accepted.

A power cut takes what the stream has not forced, which in a quiet venue could be all since the histories parted. They part at a new term, so a sequencer now forces its stream within a tenth of a second of each term's first block.

The sequencer's stream may be lost, or end before the histories part. So the relay must also have the last block of every other relay that answers (`Landmark`), and otherwise the operator has to say which is wrong, by stopping it.

## Test

`WrongRelayTest.anotherClustersRecordsAreNotPutBack`, `norAreThoseOfAHistoryThatBeganAsOurs`, `norThoseThatAnotherRelayContradicts` and `theFirstBlockOfANewTermIsForcedToDisk`, which failed before. The tester's three reproductions now keep the deposit.

## Cost

Beside such a relay the sequencers still wait and ask for `put-back`. After the refusal the operator has to stop that relay and restart them. A wrong relay that is behind also gets the command refused, and a silent one delays it by 3 s.
A sequencer that was stopped in the middle of a fetch from a wrong relay ([D31](D31-a-foreign-relay-kept-a-sequencer-from-catching-up.md)) refuses the sound one until its `stream/` has been moved aside, as the runbook says.
Each election costs each sequencer one more fsync, in the background.

## Still open

`put-back` can still take another history from a relay, and so lose confirmed records, if nothing contradicts that relay. That needs the sequencer's own stream to be lost or to end before the histories part, and each other relay to be silent for 3 s or to have nothing later.
So start every relay first, as the runbook says: `WrongRelayTest.evenIfThatRelayIsDown`.
