# S35: `rollback` could say that there was nothing to roll back

Status: fixed.

Found by: a model's test of the operator's tools, by reading.

## How it showed

Just after `activate 2` had been confirmed, `rollback` could answer that the books were on the first rules, and leave them on the second.

## Cause

It chose the version by a query that any front end could answer, however far behind.

## Fix

It logs in first. The login is sequenced after everything that has been confirmed, and the query must be at least that new.

## Test

`VenueCommandsTest.aRollbackKnowsOfTheSwitchBeforeItAlthoughAFrontEndIsBehind`, seen to fail first.

## Cost

One more login, when no version is given.
