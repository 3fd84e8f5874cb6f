# LB2: An idle trade.py never left a silent front end

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

Its front end was paused while an order rested. The order was filled, and trade.py printed nothing for 45 s.

## Cause

Only a request had a time limit.

## Fix

A connection notes when it last heard anything. After 2.5 s of silence with nothing to read, the client logs in at the next front end.

## Test

`PythonWireTest.whileItIsIdleItLeavesAFrontEndThatHasFallenSilent`, which failed without the fix.

## Cost

As with any move, a session with cancel-on-disconnect loses its orders.
