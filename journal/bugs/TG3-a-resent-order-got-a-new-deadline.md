# TG3: A resent order without a deadline could execute at any age

Status: partly fixed. Within one timeline, a binary order that has a deadline of 0 and is resent is still given a fresh one.

Found by: reading `protocol.md`, at 908eb3d2.

## How it showed

A binary client sent an order with a deadline of 0, lost its connection, and much later sent the order again as the manual says. It executed.

## Cause

The front end gave such an order a deadline of 1.5 s after it had read it, at each resend anew.

## Fix

In the first second after a login that resumes an earlier timeline, an order without a deadline is given one that has passed. So none outlives a restart of the venue.

## What failed

That rule was first built for every login that resumes, since resends come first and at once. A tester then showed that a program which connects for each order, and sets no deadline, never traded again: ten orders of ten were rejected, and 0.5.0 took them all (TA4). Its new order has the very bytes of a resent one.

Requiring a deadline would stop the same program, and the released manual allows 0.

What could tell the two apart is how the earlier connection ended. If the client itself closed it, the front end has read all that was sent, and nothing is left to resend. The logout record does not say that, so it would take a new field there and in `LoggedIn`. A client that logs in with no memory of the past, and resends all the same, would still escape.

## Test

`TimelineTest.anOrderWithoutADeadlineDoesNotOutliveItsTimeline` in `frontend/orders`. `norIsItGivenAFreshOneWhenItIsResent` is expected to fail.

## Cost

A client that sets no deadlines has its new orders rejected too, for a second after its first login in a new timeline. Both libraries set them.
