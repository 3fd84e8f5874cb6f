# CG4: After a stall, a session that sent bursts was late for ever

Status: fixed. It was in no release.

Found by: a tester of the fix of [CG1](CG1-a-long-backlog-outlasted-the-date-of-a-stall.md), on real processes.

## How it showed

A session sent 100 orders with a deadline of 0, four times a second. After one pause of its front end, every one was rejected.

## Cause

Each burst passed for a read that had left more in the socket, and nothing else ended the date of the stall.

## Fix

The date ends 2 s after the stall. The size of later reads no longer counts, since a session whose window is full is read in small pieces.

## Test

`ResentOrdersTest.butASessionThatGoesOnSendingBurstsIsNotLateForEver`.

## Cost

A backlog that takes over 2 s to read gets fresh deadlines for its rest.
