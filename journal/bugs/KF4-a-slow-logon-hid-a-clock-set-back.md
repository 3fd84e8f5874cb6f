# KF4: A slow Logon hid a later step of the clock

Status: fixed.

Found by: the outside test of the mends to FIX Logons.

## How it showed

A Logon was 3.2 s on its way. Later the engine's clock was set back by 4 s, and a resent order was accepted at an age of 4.2 s.

## Cause

The core took the whole lag of the last Logon, with its delay, for the error of the engine's clock.

## Fix

The front end sees how long the Logon has waited in the venue, and by how much any later message is prompter. If those come to over 250 ms, it sequences the engine's present time, and the core lowers the lag.

That needs a prompt message. If none arrives on the connection, a slow Logon and a clock that was already behind have sent the same bytes at the same times.

## Test

`ClockSetBackTest.aSlowLogonDoesNotHideALaterStep`.

## Cost

`ClearingResume` has 8 more bytes. A slow Logon costs one or two more records, and no connection can cause over four a second.
