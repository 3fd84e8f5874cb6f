# HS1: A reader gave up its login for the front end that it was at

Status: fixed.

Found by: `LateStreamTest.unlessItAsksForAnyAge`, when new links between nodes had changed what its seed draws.

## How it showed

A query client with one front end had been told that its replicas were behind. It dropped its connection, logged in at the same front end again, and was refused for as long as the stream stayed late. Its query for a state of any age was never answered.

## Cause

A client scouts a lone front end too, since another of its threads may be well. When the front end recovered for a moment, the scout heard so just before the client's own connection did, and the client moved.

## Fix

A client moves to the front end that it is at only after a second such answer, with no news on its own connection in between.

## Test

That test, unchanged.

## Cost

A move to a healthy thread of a lone front end takes one more round of scouting.
