# S37: `members` and `witness` counted on nodes that had been drained

Status: fixed.

Found by: a model's test of the operator's tools, on real processes for `members`, and by reading for `witness`.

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

## The last part

A `drain` between the check and the change was judged by the old set. Both commands now give notice first (`QuorumChange`), and no drain succeeds while a node shows one. A notice lapses after a minute, which answers the objection above.
A command that is suspended for longer than that between its check and its change is not covered.

The test used to expect that the change would be refused. It now expects that the drains are, and is `DrainedMemberTest.norCanTheyBeDrainedBetweenTheCheckAndTheChange`. Both drains succeeded before.
