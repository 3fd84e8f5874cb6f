# L4: In an overload the busiest session is shed first, however steady it is

Status: open.

## How it showed

A market maker that has long needed a fifth of the venue has orders shed when a crowd of smaller sessions floods. The first design let it keep its part, and that test was weakened.

## Cause

Turns are equal, and a desk remembers nothing of what a session sent before the crowd came. Its requests are still answered within 2 s.

## Fix

None was tried. A session's turn could be as long as its rate in the calm before, but then a share of the venue can be earned by sending orders for no other reason.

## Test

`OverloadTest.aSteadilyBusySessionKeepsItsPartWhenACrowdFloods` is expected to fail.

## Cost

None.

## Still open

In an overload the busiest session's orders are shed first, even if it sends no more than it always has: `OverloadTest.aSteadilyBusySessionKeepsItsPartWhenACrowdFloods`.
