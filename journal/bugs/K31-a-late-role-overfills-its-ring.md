# K31: A burst closed a role in both its replicas when their threads were 50 ms late

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading, and as overflows in the simulation. Nearly all of those were R16.

## Cause

When a role's ring was full, the core waited briefly and then dropped the output. In the compact layout it is also a witness, so it could not wait for long.

## Fix

The first fix made the wait 250 ms, and 2 s in a replica with one role. That broke promise 76, and a later role was still closed.

Now the core never waits for a role, and the output waits in an overflow ([journal 791](../791-a-late-roles-output-waits.md)). A desk whose two replicas both stall takes what it has missed from a third, as the other front ends do.

## Test

`OutputFlowTest` has a role miss two ringfuls for up to 2 s. It replaces `GraceForRoleTest`, whose two cases for this were expected to fail, and the cases that demanded the waits. `OverflowTest` has the bounds.
`OutputGapTest` has the cases `GATEWAY` and `alsoIfSessionsHaveMovedInTheGap`.

## Cost

A late role takes up to 512 MB more by default, until it has caught up. A gateway replica keeps 3.4 MB of former logins.
A role that is stuck for over 2 s with a full ring is still closed. If no replica of it has the missed responses in memory, traders must resume.
