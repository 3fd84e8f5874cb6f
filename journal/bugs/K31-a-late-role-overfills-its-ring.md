# K31: A burst closed a role in both its replicas when their threads were 50 ms late

Status: partly fixed.

## How it showed

By reading, and as overflows in the simulation. Nearly all of those were R16.

## Cause

The core waits only briefly for a role, because in the compact layout it is also a witness.

## Fix

The wait is 250 ms. A role that is later than that is still closed, and its clients resume from the archive. A wait without limit would let one stuck role stop a witness. At the least `recent_output_mb`, 8, the largest records can still overfill a ring.

## Test

`GraceForRoleTest.aRoleThatIsAFifthOfASecondLateLosesNothing`. `aRoleThatIsASecondLateLosesNothing` is expected to fail.

## Cost

A role that is stuck holds its core up once for 250 ms, not 50.

## Still open

A role whose thread is more than 250 ms late during a burst is closed and opened anew. If that happens in both its replicas at once, its clients are disconnected and resume from the archive, with nothing lost. Test: `GraceForRoleTest.aRoleThatIsASecondLateLosesNothing`.
