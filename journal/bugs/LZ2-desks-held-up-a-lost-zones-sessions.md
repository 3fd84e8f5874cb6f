# LZ2: In an overload, the desks held up a lost zone's sessions

Status: fixed.

Found by: a run of `target.toml` on separate machines, at ccc14bc03.

## How it showed

After the cut of a zone, 31,281 outcomes were late, by up to 1.1 s. The replicas' queue was 440 ms, and market makers' resent orders waited 800 ms at their new desks.

## Cause

A desk noticed only an election of over a second, and took any other for a long way. It then let its whole backlog in, ahead of the logins. And orders that were resent over 500 ms after a login counted as new, although a maker's replay can take that long.

## Fix

A desk notices an election by the leader's term. The time for resending runs from the end of the replay, and a login's replay brings up to 8,192 responses at once. [Journal 1850](../1850-where-a-lost-zones-sessions-wait.md) has the figures.

## Test

Each of these failed before: `DistanceTest.norDoesAnElectionThatIsOverBeforeTheLeaderIsMissed`, `LostZoneTest.whatIsResentAfterASlowReplayIsStillKnownToBeOld` and `CatchingUpTest.aSessionThatHasMissedThousandsGetsThemInOneRoundTrip`.

## Cost

One replay can keep the next waiting for 41 ms instead of 5, and a connection can have 8,192 responses queued before it has read any.

## Limit

A spare witness that catches up without an election still passes for a long way. In simulated time that makes a move late only if the capacity also halves, at three times the capacity in all.
