# X19: A relay's abandoned records held up a start

Status: partly fixed.

Found by: a build beside other work ([681](../681-a-build-beside-other-work.md)).

## How it showed

Once, in `TimelineTest.aRelaysDiskFromBeforeARestoreHoldsNobodyUpAndIsCutBack`, all three sequencers took a relay's abandoned records for lost ones, and waited for an operator.

## Cause

That run's logs were not kept. Two causes give the symptom, and each now has a test that sets it up on purpose.

1. A timeline began after the copies were made, so the relay was in one that the restored disks never knew. A member could be ready before it counted as being in the timeline, so the test's rolling restart could begin one.
2. A member that had logged the restore's timeline, but not applied it, did not know that the records were given up, and kept its verdict.

The test waits until all have applied the new timeline, so by reading only the first fits the failure. We also suspected that a relay's status could overtake its timelines, which it cannot.

## Fix

A member is ready only once it is in the timeline. Relays are judged by the newest timelines that any peer of the same history has applied, and afresh at each survey.

Judging by the logged timelines was rejected: a start that was never committed would hide a real loss.
A relay in a timeline that the sequencers never knew still needs an operator, since its branch could as well be the venue's. Times cannot decide, because venue time may run on from an old copy.
That wait loses nothing. To end it, the sequencers would have to record which relays an operator went without, and forget each once it has joined their history. That was not built.

## Test

`TimelineTest.aMemberThatHasOnlyLoggedTheRestoreTakesItsPeersWordForIt` shows the second cause. `norDoesOneThatIsInATimelineWhichTheCopiesNeverKnew` shows the first, and is expected to fail.
The test that failed now makes sure that its copies are of the present timeline, and names the stopped relay at the restore.

## Cost

A member may be ready up to a tick later.
