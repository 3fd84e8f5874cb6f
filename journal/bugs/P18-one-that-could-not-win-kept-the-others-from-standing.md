# P18: A sequencer that could not win an election kept a majority from holding one

Status: fixed.

Found by: the outsider.

## How it showed

In the outsider's `fittest-of-five-reaches-too-few`. The leader of five was killed. Three of the others reached each other, and the fourth, whose log was the fittest, reached only one of them. Nobody led until the network was mended, 4.3 s later.

## Cause

Each member left the quick election to a fitter one that it heard, so it fell to Ratis's timers. The fourth asked for pre-votes each time that its timer ran out, and the one that it reached said yes. Ratis takes its own yes for a sign of a leader. So that member's timer seldom ran out, and it refused everybody else's pre-votes, because it "still had a valid leader": the dead one.

## Fix

`Franchise` answers pre-votes itself, and the answer changes nothing. It says yes to a log that is good enough, unless it leads, or a leader's link is open and has carried an append within Ratis's shortest timeout.

## Test

`FranchiseTest.aYesToOneThatCannotWinIsNotTakenForASignOfTheLeader`, which fails if `Franchise` asks Ratis. A review found that it still passed when the server bypassed `Franchise`, and added `theServerLeavesNoPreVoteToRatis`, which does not.
Safety does not rest on a pre-vote: in Ratis 3.2.2 one changes only a timer, the binding vote is as it was, and the Spin models have none, so their members stand unasked. The outsider's act then held four times in a row at 2,000 requests a second, with a worst wait of 0.9 s. It does not always make the fourth member the fittest.

## Cost

None. Such an election still waits for Ratis's timer, which is up to a second.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). `RulesTest.aPreVoteChangesNothing` has their place.
