# S37: `members` and `witness` counted on nodes that had been drained

Status: partly fixed.

Found by: a tester of the operator's tools, on real processes for `members`, and by reading for `witness`.

## How it showed

With two of five sequencers drained, `members --set` accepted those two and one more. Trading would have stopped when they did, although each had been told that it could.

## Cause

Both went by who was ready, and a drained node is ready until it is stopped.

## Fix

Neither command adds a node that has a claim on it, or goes to a set whose majority needs one. A change of members can take minutes, so `drain` refuses a sequencer while one is under way.

Both look and then act, and leave no claim of their own, which an interrupted command could not take back. A `drain` that falls in between is judged by the set as it was. That is like a node that dies just then: it can cost time, and nothing else.

## Test

`DrainedMemberTest`, `MaintenanceTest.theWitnessesAreNotChangedToASetThatNeedsADrainedOne` and `StopSafetyTest.noSequencerMayStopWhileTheMembersAreBeingChanged`, all seen to fail first.

## Cost

Both commands ask every node, which takes 2 s more while one is paused. Sequencers have the gauge `members_changing`.

## Still open

A `drain` that falls between the check of `members` or `witness` and its change is judged by the old set, so stopping that node can pause the venue until it is back. `DrainedMemberTest.norIfTheyAreDrainedBetweenTheCheckAndTheChange` shows it for `members`, and is expected to fail.
