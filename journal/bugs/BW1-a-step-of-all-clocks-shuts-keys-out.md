# BW1: A step of all clocks shuts web keys out for up to 45 s

Status: fixed.

Found by: the outside test of the web API's mends.

## How it showed

Every clock stepped 8 s forward, and venue time followed. A key that was logged in then got 10002 for each signed order.

## Cause

The mend of MA2 judges a signature by the session's estimate of venue time. It refuses without sending, so only the next notice of the time corrects that estimate.

## Fix

An order that seems to be from the future now waits until the session has had the outcome of something that is no older than itself. If nothing is on its way, the server sends an empty `Once`, which the venue rejects at no cost to the key.
The listings' own estimate of venue time would have been simpler, but it is a second old, and stops while no query is answered.

## Test

`ClockStepTest`, which failed before. On real processes, the step of 8 s now costs no order.

## Cost

A server whose own clock is wrong takes a round trip to refuse an order, and a cancel behind it waits as long.
