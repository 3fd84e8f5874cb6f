# S14: Two `drain` commands at once closed the venue, and left it closed

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

Both front ends were drained, both commands then failed, and nobody could log in. Two witnesses could likewise both be called ready to stop.

## Cause

`drain` looked and then acted, and left no trace that another command could see. It never took its step back.

## Fix

`drain` first leaves a claim on its node, and then looks at the others, counting no claimed node as ready (`StopClaims`). Of two commands, at least one sees the other's claim, withdraws its own and tries again after a random pause. The claim lasts until a command ends it, so it also covers the time between the command and the stop. A `drain` that fails puts its node back in service. A lease in the sequence was not used, since `drain` must work without a quorum, and a lease can run out before the node is stopped.

A node that is silent cannot take a claim, so that claim is left with every node that answers. A second `drain` must hear a quorum, and so hears of the claim.

## Test

`MaintenanceTest.aWitnessThatWasToldItMayStopIsNotCountedOn` and `ofTwoFrontEndsDrainedAtOnceOneStaysOpen`, seen to fail first, as was `aWitnessThatWasSilentWhenToldItMayStopIsNotCountedOnEither`. `theClaimOnANodeThatWasDownEndsWhenItHasStartedAndBeenAwaited` guards the other side. The reproduction says "gone".

## Cost

A drained node holds up other maintenance until it has been restarted and awaited, or until `drain --undo`; the refusal says so. `ready-to-stop` only looks, so it does not replace `drain`.
A `drain` of a silent node is an action at every other node. `await-ready` asks every node once before it succeeds, which takes 2 s more while one is paused.

## Review

A review found that the claim covers a node that was paused or cut off, but not one that crashes and is started again by systemd. That restart looks just like the one that the operator meant to make.
So a restart no longer ends a claim. The node keeps it in a file, `drained`, and if it cannot write that within a second the claim is left with all the others too (`ClaimFile`).
Only `drain --undo` ends it, or `await-ready` once the process is younger than the claim. Each side gives an age, so no clocks need agree.
`upgrade` stops each node itself and at once, so its claims are not written down, and it ends nobody else's.

`aDrainedWitnessThatCrashesAndComesBackIsNotCountedOn`, `norIsOneThatWasDownWhenItWasDrained` and `norIsOneThatCouldNotWriteItsClaim` failed first, on real processes.

A script that drains and restarts a node must now call `await-ready`, as `deploy/roll` does, with an operator's key. That is taken as the word that the node's stop is over, whoever gives it.

A test of the operator's tools then found, on real processes, that two rolls could both drain one node. The first one's `await-ready` ended both claims, and it went on to the next witness with the second one's restart still to come.
So a node now has one claimant at a time: a `drain` looks for another's claim before and after it leaves its own. The claim is always left with the other nodes too, since a node that is down for its restart cannot show it.
`aNodeIsDrainedForOneCommandAtATime` and `evenWhileItIsDownForTheFirstOnesRestart` failed first.

Every `drain` is now an action at every node. The claim of an interrupted roll must be ended before that node is drained again.

A test of that fix found two more things, on real processes. Neither harmed trading. A node that was silent during `await-ready` kept its copy, and the next `drain` was refused. And a `drain` failed if any other node stopped just as it was told.

Each claim now has a name that is never used again, and a node remembers the last 64 that it was told to withdraw. A claim that any node remembers so is over (`EndedClaims`), and the next command that ends a claim clears away its copies.
Only if all who remember have restarted before that, or are silent, does a copy count again, and the refusal then says what to do. A withdrawal names its claim, so one that arrives late ends no other.
The others are told all at once, and one that fails, or takes 10 s, counts as silent (`Claimant`). The `drain` goes on only if every node that is ready shows the claim.
`drain --undo` of a node that is down now succeeds, and says that the node does not answer.

`aClaimEndsAlthoughAnotherNodeWasSilentJustThen`, `aDrainGoesOnWithoutANodeThatStopsJustAsItIsTold` and `theDrainOfANodeThatIsDownCanBeUndoneAndStaysSo` failed first. The cost is up to 4 kB more in each node's status.

A test of that fix found that `drain --undo` called a front end back in service although it had refused the withdrawal, and stayed closed. The command now fails then: `aFrontEndThatStaysClosedIsNotSaidToBeBackInService` failed first.

## The last part

A claim that had ended counted again at a node that was silent then, once all who saw it end had restarted. Each node now keeps the last 64 ended claims on its disk. `DrainedMemberTest.aClaimStaysEndedAlthoughAllWhoSawItEndHaveRestarted` failed before.

We chose that over putting claims in the sequence. No claim could then be ended without a quorum and a live replica, so a drained front end could not be reopened in an outage.
