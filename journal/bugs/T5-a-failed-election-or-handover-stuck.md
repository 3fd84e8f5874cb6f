# T5: A failed handover or election could stop the venue

Status: fixed.

Found by: reading Ratis 3.2.2 against our use of it.

## How it could show

A leader refused every write after a handover that had failed at once. Or a member stayed a candidate that asked nobody, which may be what [P11](P11-no-leader-just-after-an-admission.md) was.

## Cause

Ratis leaves such a handover pending (RATIS-2834). An exception on its election thread ends the thread, and a candidate has no timer.

## Fix

We no longer call Ratis's handover. The leader stops proposing, urges its successor to stand, and goes on if that fails. A round that throws makes the member a follower, which has a timer ([217](../217-our-own-elections.md)).

## Test

`ElectionTest.aCandidateThatCouldNotSaveItsVoteTriesAgain`. The pending handover has no test of its own, since the call that led to it is gone.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). A vote that cannot be saved now stops the process.
