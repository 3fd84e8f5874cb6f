# X19: A relay's abandoned records held up a start

Status: fixed.

Found by: a build beside other work ([681](../681-a-build-beside-other-work.md)).

## How it showed

Once, in `TimelineTest.aRelaysDiskFromBeforeARestoreHoldsNobodyUpAndIsCutBack`, all three sequencers took a relay's abandoned records for lost ones, and waited for an operator.

## Cause

That run's logs were not kept. Two causes give the symptom, and by reading only the first fits that run.

1. A timeline began after the copies were made, so the relay was in one that the restored disks never knew. Nothing recorded that its branch had been given up.
2. A member that had logged the restore's timeline, but not applied it, did not know that the records were given up.

## Fix

An `override` or a `put-back` notes the relays that it goes without, in `lost-relays`. Such a relay is passed over while it lacks the timeline that began then, and the note is dropped once it has rejoined. A member without the note takes the word of one that has it.
Relays are also judged by the newest timelines that any peer of the same history has applied.

Judging by the logged timelines was rejected, since a start that was never committed would hide a real loss. Times cannot decide either, because venue time may run on from an old copy.
A copy of a sequencer's directory that was made while the note stood brings the note back with it. The model leaves that out.

## Test

`TimelineTest.norDoesOneThatIsInATimelineWhichTheCopiesNeverKnew`, `aMemberThatWasNotToldOfThatRelayTakesItsPeersWordForIt`, `aMemberThatHasOnlyLoggedTheRestoreTakesItsPeersWordForIt`, and `recovery.pml` with `-DLOST_IS_FORGOTTEN` and `-DLOST_FOR_EVER`. The test that first failed again takes its copies in whatever timeline they fall.

## Cost

A member keeps dialling such a relay until it is back or has left the cluster file.
