# UQ5: A rollback takes PossResend off repeated fills

Status: open.

Found by: a tester, on release 0.6.0.

## How it showed

A FIX trader reset its numbers under version 6 with reports that had no receipt. After a rollback to version 5 it asked for those numbers, and got the repeated fills without PossResend.

## Cause

The session's moved origin lasts, but the point of the reset, by which repeats are marked, is cleared when the version changes.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
