# T4: Term and vote could change under two different locks

Status: fixed.

Found by: reading Ratis 3.2.2 against our use of it. It was never seen on real processes.

## How it could show

A candidate could raise its term and vote for itself while another thread granted a vote, and it could take the lead in a term later than the one that it had won. Either allows two leaders in one term, and so a loss of confirmed orders.

## Cause

Ratis's election thread locks an adapter and not the server (RATIS-2761), and `changeToLeader` does not check the term.

## Fix

Ratis's elections are switched off. `Election` begins and concludes each round under the server's lock, and leads only if the term is still the round's ([217](../217-our-own-elections.md)).

## Test

`ElectionTest.theTermAndTheVoteChangeOnlyUnderTheServersLock` and `votesForOneTermDoNotMakeItTheLeaderOfALaterOne`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). `RulesTest.votesForOneTermDoNotMakeItTheLeaderOfALaterOne` has their place.
