# RF2, RF3: Two needless waits after a change of leader

Status: fixed. Release 0.5.0 has both.

Found by: the simulation of the consensus.

## How they showed

A member that had just been handed the lead gave it back "because its disk is slow", to the one whose disk had really stalled, and input was held for a second (RF2).
A deposed leader with 300 uncommitted entries took 1.5 s to count again, over links of 5 ms (RF3).

## Causes

The score by which a leader judges its disk was left over from its last lead. And a probe that did not match went back by one entry for each round trip.

## Fixes

The score starts afresh in each term. A follower's refusal now names the term of its own entry, and each side passes over the terms that the other cannot have. No entry that both may have is passed over, so the stamps are still compared at the last such.
A follower of 0.5.0 names no term, and is probed as before.

## Tests

Seeds 3357 and 8084 of `testing/consensus/run` showed them. `RulesTest.eachSidePassesOverTermsThatTheOtherCannotHave` covers RF3.
