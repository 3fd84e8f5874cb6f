# R35: A replica flipped between two relays on sibling branches

Status: fixed. It was never released.

Found by: reading `RelayTail.learnTimelines`.

## How it showed

Restore one backup twice, and two timelines begin at the same number. If the two relays of a machine held one each, the replica applied blocks of whichever it had looked at last. In the test it applied
4,000 records of the abandoned branch. If it happened to be on the right branch, a word from the other relay halted it.

## Cause

"Current" was taken for proof. It is only a claim: a relay keeps it for up to 1.2 s after its sequencers have gone (400 ms to miss them, and 800 ms for a block passed on), and a replica that was
itself paused takes an old heartbeat for a new one. The loop over the relays let each claim replace the last. With no claim at all, the first table that continued the replica's own won.

## Options

| Option | Verdict |
|---|---|
| Believe the timeline that began later | It rests on the clocks of two sets of sequencers, and journal 210 gave up judging by time |
| Wait only while both claim to be current | If the sound relay is killed in that second, the stale one wins |
| Admit nothing until one branch has been the only current one for 2 s | Chosen |

## Fix

`KnownTimelines` opens a dispute as soon as it sees a table on another branch, current or not. A relay that loses is not heard again until its table changes. A replica that has already applied records which
a current relay calls given up still halts at once. The cost is 2 s, and only where history has forked twice at one place.

Two venues that really run side by side on sibling branches, each feeding one relay, stop the replica for as long as that lasts.

## Test

`SiblingBranchesTest` plays both relays, in both orders. All eight cases failed before the fix.
