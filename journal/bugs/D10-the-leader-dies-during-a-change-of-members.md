# D10, K24: When the leader died during a change of members, a living majority elected nobody

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

Four healthy members of five had no leader for as long as the fifth stayed dead, and an override did not help.

## Cause

Ratis shuts down a candidate that is not among the new voters, and reopens its log in a state that refuses every vote. It also refuses a candidate that the voter's own log does not name, which may be a newcomer with the only complete log. And a leaver could have the longest log, so that it could neither stand nor vote for anybody. Separately, a newcomer that was still catching up could have the longest log at a cold start, and then set a floor that no member could reach.

## Fix

`Franchise` pauses Ratis's elections on a member that is not a voter, lets it vote from the moment that its log is open, and votes for an unknown candidate whose log is the longer. A leaver is sent its removal only when a majority of those who stay have it. The rejoin guard takes no floor from a peer that is not a member by its own log.

A review found two races in that pause. A member whose timer ran out between its admission and the end of the pause stayed a candidate that asked nobody, so it is now made a follower again (`FranchiseTest`, which failed before). And a timer that ran out between opening the log and pausing would have shut the server down, so both now happen under Ratis's lock (`FranchiseTest` again, which fails without the lock). P11 may be a part of this bug that is left.

Of K24's other parts, the lead passing back and forth is D13. Links that drop or are slow inwards moved the lead when they were tried. If Ratis deadlocks in closing its log, the process still stops after 30 s, to be started again.

## Test

Three cases in `MemberChangeTest` and one in `RejoinGuardTest`, all of which failed before. `docs/models/members.pml` checks in every state that each living majority can elect somebody, and fails without either the vote for an unknown candidate or the holding back. The reproduction says that the bug is gone, but its slow disks now get the change refused.

## Cost

Two more uses of Ratis's internals, which are checked at every start. A removal can take one more round trip.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). `RulesTest.aNewcomerStandsOnlyOnceItIsAdmittedAndALateCopyDoesNotUndoThat` has their place.
