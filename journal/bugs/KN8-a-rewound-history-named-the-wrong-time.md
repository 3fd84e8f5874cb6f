# KN8: A rewound history named the wrong time

Status: fixed.

Found by: a second look at the known issues, at 908eb3d2.

## How it showed

After `rewind-history`, `statement` dated the history's end 15 s too late.

## Cause

The rewind moved the number of the last record back, and left its time.

## Fix

It sets the time of the newest row that remains. That can be a little early, since records without rows leave no time, but it never claims too much.

## Test

`LedgerTest.aRewindLeavesWhatWouldHaveBeenWrittenAndKeepsTheRest`.

## Cost

A rewind reads each table once more.
