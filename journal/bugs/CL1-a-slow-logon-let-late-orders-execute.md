# CL1: A slow Logon let late orders execute

Status: fixed.

Found by: the outside test of FIX, and the check of recorded requests as RC1, at 24bad843.

## How it showed

A link held all that an engine sent for 4 s, from its Logon on. Its orders executed 4 s after they were sent.

## Cause

`EngineClock` took the Logon's whole delay for a difference between the clocks. Later messages then seemed fresh, so it never tested the engine.

## Fix

A Logon that is about right by the front end's wall clock is held against that clock, so its delay counts as a delay. Any other Logon says nothing. The venue then sends a TestRequest at once, and meanwhile uses the fact that the engine's first message was sent after the Logon's answer. No request is held back.
An answer that is stamped in whole seconds counts from the middle of its second.

A TestRequest after every Logon would trust no wall clock at all, but programs that never answer one would have stopped working. So one case remained: an engine whose clock is ahead by about as much as its link is slow gained that much. That became [KN4](KN4-a-fast-clock-let-late-fix-orders-execute.md).

## Test

`EngineClockTest`, and `FixOrdersTest.anEngineWhoseClockIsWrongIsTestedAtOnce`. Both failed before.

## Cost

An engine whose clock is wrong must answer a TestRequest after its Logon.
