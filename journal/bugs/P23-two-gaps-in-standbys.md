# P23: Two gaps in standbys and waiting logins

Status: fixed.

Found by: a model's review of the fix for P3, by reading.

## How it showed

Only by reading, in a review of [P3](P3-many-sessions-move-under-tls.md). Tests then showed both.

## Cause

1. If a client's configuration lists a front end twice, a slow search ends with two scouts at the front end that it moves to. The spare one becomes the standby, the next search forgets it, and `Standby.onEnded` throws when it is closed.
2. In an outage, a silent login that waits behind one that sends heartbeats is told to try again after up to 30 s, and not after 2. Only the head of the line was looked at.

## Fix

A session's configuration keeps each address once. A desk looks at all its waiting logins ten times a second.

## Test

`HandshakesTest.aFrontEndThatIsListedTwiceGetsNoSecondScout` and `butASilentOneDoesNotWaitBehindIt`, which both failed before.

## Cost

Listing a front end twice no longer sends it more sessions.
