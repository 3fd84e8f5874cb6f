# P23: Two gaps in standbys and waiting logins

Status: open.

Found by: a reviewer of the fix for P3, by reading.

## How it showed

Only by reading, in a review of [P3](P3-many-sessions-move-under-tls.md). Neither has been reproduced.

## Cause

1. If a client's configuration lists a front end twice, a standby may be leaked, and `Standby.onEnded` then throws.
2. In an outage, a silent login that waits behind one that sends heartbeats is told to try again after up to 30 s, and not after 2.

## Fix

None has been tried.

## Still open

A client that lists a front end twice may leak a standby, and in an outage a silent login may wait 30 s for its `try_again`. These were found by reading, and have no test yet.
