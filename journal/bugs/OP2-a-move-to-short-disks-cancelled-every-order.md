# OP2: A move to a site that was short of disk cancelled every order

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

The standby's relays had nearly full disks. `move` succeeded, and the venue then cancelled every order and halted.

## Cause

A standby's disks and heaps limit nothing until it leads, and `move` looked only at readiness and the archives.

## Fix

`members --set`, and so `move`, refuses members whose disks, or whose site's relays' disks, would put the venue at a worse level than it has. It judges as `drain` does.
`move` also refuses a smaller heap that the present state would overfill.

## Test

`StopSafetyTest.noMembersAreChosenWhoseDisksOrRelaysWouldLimitTheVenue` and `MoveCommandTest.aSmallerHeapMustHoldTheState`.

## Cost

Room must be made before such a move. A promotion is not held up.
