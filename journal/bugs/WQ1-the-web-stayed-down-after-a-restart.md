# WQ1: The web API stayed down after all sequencers had restarted

Status: fixed.

Found by: the last check of the promises ([1440](../1440-checking-0-6-0-under-faults.md)), in its counts. No check of the outsider judges it.

## How it showed

All three sequencers were killed and started again. Binary and FIX orders went on, but every web order got 503, and still did a minute later.

## Cause

A front end drops its clients when its output says that a timeline has ended. The port for queries follows no output, so it drops nobody.
The web server's shared connection went on naming the timeline of its login, and so every answer seemed to be of another timeline than the one that was asked for.

## Fix

A shared connection logs in again when it is asked about another timeline than its own, at most twice a second.

The port now drops its clients by itself too. A risk replica has no output, but its empty batches name their timeline, and one goes before every answer. So no answer of a later timeline reaches an older connection.

## Test

`SharedQueriesTest`.
