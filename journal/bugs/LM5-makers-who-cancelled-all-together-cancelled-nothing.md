# LM5: Makers who called `cancel-all` together cancelled nothing

Status: fixed.

Found by: a model's test of the venue's limits on real processes, at f7269d1f2.

## How it showed

36 accounts with 40,000 spot orders and two programs each called `cancel-all` at once. After 45 s and 648 calls, not one order had been cancelled.

## Cause

With a filter, no cancel was sent before the whole list had come. All lists share one line at a replica, so all were late together, and each call began again.

## Fix

Each page is cancelled as it comes, and the work goes on after the call has been answered ([journal 1681](../1681-long-lists-of-orders.md)). In that scene all 1,440,000 orders were gone after about 20 s, on five busy processors.

## Cost

Calls that take over 5 s still get status 504, and must be repeated to learn that nothing is left.

## Test

`SweepTest`. It tests a new class, so only the script that found the bug was seen to fail without the fix.
