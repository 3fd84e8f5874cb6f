# BW1: A step of all clocks shuts web keys out for up to 45 s

Status: open.

Found by: the outside test of the web API's mends.

## How it showed

Every clock stepped 8 s forward, and venue time followed. A key that was logged in then got 10002 for each signed order.

## Cause

The mend of MA2 judges a signature by the session's estimate of venue time. It refuses without sending, so only the next notice of the time corrects that estimate.

## Fix

There is none yet, and no test.
