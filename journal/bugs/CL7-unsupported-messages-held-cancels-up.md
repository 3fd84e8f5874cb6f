# CL7: Unsupported messages held cancels up

Status: fixed.

Found by: the outside test of FIX, at 24bad843.

## How it showed

An engine asked for the definitions of 400 instruments. Its next cancel was not read for 18 s, and the order was filled.

## Cause

The front end stopped reading while over 16 session messages waited, and it sends only 20 a second.

## Fix

Reading no longer waits for them. They count against the room that requests have, and an engine with more waiting than that is logged out. A ResendRequest goes ahead of a long queue, and so does a test of the clock.

## Test

`FixOrdersTest.aCancelDoesNotWaitForTheAnswersToMessagesThatTheVenueDoesNotTake`, which failed before.

## Cost

An engine with over 4,096 such messages waiting is logged out, where it used to be slowed down.
