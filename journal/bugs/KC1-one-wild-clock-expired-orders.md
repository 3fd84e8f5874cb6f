# KC1: One wild clock at a restart expired orders hours early

Status: fixed.

Found by: the outside test of the core's second mends.

## How it showed

All sequencers restarted, one with its clock nine hours ahead, and a right one came 5 s after the others. A bid and a stop-loss with eight hours left were cancelled as `Expired`.

## Cause

The fix of [MG1](MG1-the-cancel-timer-slept-through-an-outage.md) moved expiries by the latest of the clocks that disagreed, and the first tick cancelled by those.

## Fix

Ticks go by venue time alone. An order that may have expired is only void, until the clocks agree.
So it is still cancelled if it would trade in those seconds. With two clocks that disagree nobody can tell which is right, and the other choice is a fill after its expiry.

## Test

`AfterAnOutageTest.noTickCancelsAnOrderOnTheWordOfOneWildClock`, in `core/scenarios`.

## Cost

After an outage of over a day, expired orders stay in market data until they are met or `accept-time` is given.
