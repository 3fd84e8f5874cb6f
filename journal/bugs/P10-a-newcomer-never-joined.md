# P10: A newcomer never finished reopening its log, and so never joined

Status: partly fixed.

## How it showed

Once, under the outsider's `wilder` schedule. A wiped newcomer fetched a checkpoint and then said `opening its Raft log` for nine minutes, fetching another checkpoint whenever the leader's log moved on. Trading went on.

## Cause

Not found. Its log shows that the reopened Ratis server started, and that nothing was applied afterwards, so the slow lane had stopped. Either a call in it never returned, or an `Error` ended the lane's chain of tasks without a word. Five such joins on real processes did not repeat it.

## Fix

Both now end by themselves, and say where. An `Error` is logged and handled like any other failure of its task. If no task has ended for 45 s, the process halts with the stuck thread's stack, to be started again.

## Test

`SlowLaneTest` has both cases. No test shows the stop itself, since its cause is not known.

## Cost

A file system that is frozen for over 45 s during a vote stops the process.
