# KL1: A kill switch that hangs up cancels nothing

Status: open.

Found by: the second outside test of FIX Logons.

## How it showed

A program logged on, awaited the answer, sent a mass cancel and closed its socket. Its orders stayed open, in 7 runs of 7.

## Cause

It is not confirmed. By reading, the front end logs in to its desk only after it has answered the Logon, and the fix of LG2 forbids every login once the connection has ended.

## Fix

One attempt let an `OrderFlow` that has outlived its connection log in while its Logon is still the session's newest, and the front end has the venue's output up to a second ago. In the simulator the scene passed with and without it, even with the desks paused for 300 ms, so it was left out.

## Test

None shows it yet. It has been seen only on real processes.

## Cost

None. Wait for the answer to a cancel before you hang up.
