# KL1: A kill switch that hung up cancelled nothing

Status: fixed.

Found by: the second outside test of FIX Logons.

## How it showed

A program logged on, awaited the answer, sent a mass cancel and closed its socket. Its orders stayed open, in 7 runs of 7.

## Cause

The front end logs in to its desk only after it has answered the Logon. The fix of LG2 forbade every login once the connection had ended, even the first.

## Fix

An `OrderFlow` that has outlived its connection may log in while its Logon is still the session's newest, and the front end has the venue's output up to a second ago. It never logs in again after it has been evicted.

## Test

`FixDisconnectTest.evenIfItHasOnlyJustLoggedOn` and `andEvenIfTheFirstDeskDoesNotAnswer`, which fails without the fix. On real processes, three orders of three were cancelled with the fix.

## Cost

If the engine logs on elsewhere in the very moment of such a login, the new connection's login can be evicted once, as by a connection that is still open.
