# RR1: An account's WebSocket stream could be behind without limit, and said nothing

Status: partly fixed. One that stops altogether is closed after 4 s, where promise 133 says two.

Found by: reading, during the work on [X39](X39-feeds-fall-behind-in-a-crash.md).

## How it showed

Only in a test. A stream was closed after 8 s with no new record, but never while records kept coming ever later.

## Cause

Nothing compared the stream's venue time with a clock.

## Fix

The server now does, and closes the stream as soon as a report shows that it has lost 1.9 s. Without a report it waits until the loss may be 4 s, or 8 s while it changes front ends.

## Test

`StreamAgeTest.aStreamThatKeepsComingEverLaterIsEnded`. `soIsOneThatStopsForTwoSeconds` is expected to fail.

## Cost

An outage of over 1.9 to 4 s closes private streams, where it took 6 to 8.

## Still open

A replica reports a quiet account's progress every 2 s, so no shorter limit can be told from silence. Reports each 500 ms would cut the number of followers that a replica can serve to a quarter, and replicas of release 0.4.0 do not send them.
A lag that was there from the start, or that grows by under 0.4%, is not seen.
