# P10: A newcomer waited for the name server whenever it reopened its log, and so never joined

Status: fixed.

Found by: the outsider.

## How it showed

Once, under the outsider's `wilder` schedule. A wiped newcomer fetched a checkpoint and then said `opening its Raft log` for nine minutes, fetching another checkpoint whenever the leader's log moved on. Trading went on.

## Cause

A newcomer that opens its log at a checkpoint is not among the members. Ratis then describes it by its own address, and asks the name server for that address's name. Since D10 that happens at every such opening. The outsider's name server is silent, so each opening outlasted the leader's patience, and the log had moved on by the end of it. On loopback the name is in `/etc/hosts`, which is why five joins there did not repeat it.

## Fix

Ratis is given an address that needs no look-up. It never dials one.

Before a review found the cause, the slow lane was made to end by itself if it stops, and that stays. An `Error` is logged and handled like any other failure of its task. If no task has ended for 45 s, the process halts with the stuck thread's stack, to be started again.

## Test

The sequencer's `SilentNameServerTest`, which without the fix hangs in that look-up. In the outsider, with `members-changed sequencers=5 settings=segment_mb=1`, two wiped newcomers each fetched one checkpoint and joined in 3 s. `SlowLaneTest` has the other two cases, and each fails without its part.

## Cost

A file system that is frozen for over 45 s during a vote stops the process.
