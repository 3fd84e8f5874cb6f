# K37: Several things pause the whole venue, and sessions never return to a restarted front end

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The documents admitted pauses for a withdrawal (160 ms), for `discard` (300 ms) and for a replica's collections (250 ms), and that sessions stay where they have moved to.

## Fix

The withdrawal is [M9](M9-each-withdrawal-visited-every-account.md), which is fixed. Two replicas no longer collect at the same moment (P13).

The Java library takes a session back to a front end that has been repaired, unless it has cancel-on-disconnect ([463](../463-zones-in-the-client.md)).

## Test

`MovingTest.sessionsSpreadOutAgainAfterARestart` passes. The pause for `discard` is the disk's own, and has no test.

## Still open

A disk mounted with `discard` can pause the venue for 300 ms. That does not break the 2 s by itself.
