# O25: A login whose responses were out of reach ended a working connection

Status: fixed.

Found by: a model's test of the clients, by reading.

## How it showed

A second program logged in to a session and asked for old responses, while the archives were out of reach. It got `try_again`, but the session's working connection had been ended first, with its orders if it had cancel-on-disconnect.

## Cause

Before such a login is sequenced, a front end looks for its first response. It may not yet read the session's stream, so an answer without messages meant both "found" and "not just now", and the login went ahead.

## Fix

The question is now a probe, whose answer tells the two apart (`Replay.PROBE`). A login whose first response is out of reach is checked again for 350 ms, and then gets `try_again` without having been sequenced.

At first a login still went ahead after 100 ms without an answer, for fear of holding up failovers. But it cannot be accepted without that very response, so going ahead saved only one read. It now waits,
and has its password and the session's holder checked again every 100 ms. Taking silence for a refusal would have been shorter, but a merely slow archive would then have kept the client out.

That added a round trip to every move, which `SlowVenueTest` noticed over slow links. So the replica that checks the password now also says whether it has the first response in memory, and only the rest are probed.

## Test

`LoginTest.soDoesOneWhoseResponseIsOutOfReach` and the case after it, which failed before, and `orIsSlowToBeFoundOutOfReach`, which was expected to fail.

## Cost

A new form of an internal question and its answer. An older replica answers every probe as found. A login that waits for an archive no longer ends the connection that its client has left at a frozen front end, so that waits for the 3 s.
