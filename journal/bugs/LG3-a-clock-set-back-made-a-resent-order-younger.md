# LG3: A clock that was set back made a resent FIX order younger

Status: fixed.

Found by: the outside test of FIX, as a lead.

## How it showed

An engine's clock was set back while it was disconnected. An order that it then resent was taken for fresh, however old it was.

## Cause

A resent order's age is the difference of two readings of the engine's clock, and the new connection knew nothing of the old one's clock.

## Fix

From cluster version 5 the core keeps how far each Logon's SendingTime was from venue time, and tells the front end by how much that has grown. The front end takes off the time for which the Logon has waited in the venue. If over 250 ms are left, it adds them to the age of every order from before the Logon.

A step within one connection is still not seen in a resend. That takes a garbled order, and a step in the moment before it is asked for again.

## Test

`FixOrdersTest.aClockThatIsSetBackDoesNotMakeAResentOrderYounger`.

## Cost

The venue cannot tell when the clock was changed. So an engine whose clock has lost a second during a long connection has its resent orders rejected as stale, although they may be fresh.
