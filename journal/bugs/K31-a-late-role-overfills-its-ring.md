# K31: A burst closed a role in both its replicas when their threads were 50 ms late

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading, and as overflows in the simulation. Nearly all of those were R16.

## Cause

The core waits only briefly for a role, because in the compact layout it is also a witness.

## Fix

The wait is 250 ms. A role that is later than that is still closed, and its clients resume from the archive. A wait without limit would let one stuck role stop a witness. At the least `recent_output_mb`, 8, the largest records can still overfill a ring.

A replica that is no witness and serves one role, as in the spread layout, has nothing else to do. It waits for 2 s, after which the role counts as stuck and could keep no promise of time anyway.

Time in which the replica's own thread did not run is no longer held against a role. A collection or a paused host stops both threads, and a host stops all the replicas on it at once, which was the likeliest way for this to happen twice.

## Why a witness cannot do the same

Output keeps coming while a role takes none. So the core must wait, or keep ever more, or drop some. Memory only moves the limit, which `recent_output_mb` already does. If the role is late in two witnesses, which is this bug's case,
their waiting stops certification, and every order waits for a subscriber's feed. If it is late in one, closing it disturbs no client. A longer wait for only one of the two would need them to agree on which, within the same 250 ms, on machines that are too busy to run a thread.
They could do without agreeing: give each witness a different grace, and let one go on waiting for as long as a majority is ahead of it. We did not build that. The waiting witness would fall up to 2 s behind, so a fault in another would then stop orders until it had caught up.
Closing costs the role's clients a reconnection, and loses nothing. At 600,000 requests a second of a crash, the default ring holds about half a second before the 250 ms begin.

## What spares the clients now

If a role is closed in two replicas, the front ends for market data and drop copy take what they have missed from a third ([journal 760](../760-bridging-a-gap.md)). Traders still have to resume.

## The promise of 50 ms

Promise 76 lets a role hold the core for 50 ms, and the wait of 250 ms breaks it. With bounded memory it cannot be kept together with this fix: once a late role's ring is full, the core either waits or drops output.
Going back to 50 ms would disconnect traders whenever two threads are that late in a burst. The wait begins only when five eighths of a ring are untaken, and delays no order unless it happens in two witnesses at once.
`GraceForRoleTest.aStuckRoleHoldsTheCoreBackForNoMoreThanFiftyMilliseconds` is expected to fail.

## Test

`GraceForRoleTest.aRoleThatIsAFifthOfASecondLateLosesNothing`. `RoleHostTest.aCoreThatServesOneRoleAloneWaitsForItUntilItCountsAsStuck`, which failed first, as did `OutputFlowTest`. `aRoleThatIsASecondLateLosesNothing` is expected to fail.

## Cost

A role that is stuck holds its core up once for 250 ms, not 50.

## Still open

In a witness, or a replica that serves several roles, a role whose thread is more than 250 ms late during a burst is closed and opened anew. If that happens in both its replicas at once and no third can bridge the gap, its clients are disconnected and resume from the archive, with nothing lost. Test: `GraceForRoleTest.aRoleThatIsASecondLateLosesNothing`.
