# K33: `audience-faults.toml` failed, with the subscribers of a lost front end 3.3 to 12.7 s behind

Status: partly fixed.

## How it showed

5,050 subscribers moved when a front end was paused, and again when one was killed.

## Cause

Those of [F11](F11-a-mass-move-was-late.md) and [F14](F14-a-move-waited-for-history.md).

## Fix

Theirs. Every subscriber now moves at its first attempt. What is left of the wait is the processor time of 5,050 connections and logins.

## Test

The tests of F11 and F14 show each cause in stepped time. The workload itself has not yet been seen to pass. It was run twice, on six processors of a machine with a load average of 140 to 160, and failed both times: the worst lag
was 2.3 s before the last fix and 2.9 s after it. It has to be run on a machine with nothing else to do.

## Cost

None beyond theirs.
