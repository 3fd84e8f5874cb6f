# P13: Both risk replicas stopped to collect their heaps at the same moment, and queries waited 2.8 s

Status: fixed.

Found by: the outsider.

## How it showed

Once, in the outsider's `overload` schedule, which squeezes all five replicas onto one processor. Their full collections took 1.1 and 1.3 s there, and a tenth of that on idle processors.

## Cause

`HeapKeeper` staggers twins' allowances by 8 MB, and looks once a second. Under load more garbage than that comes between two looks, so both pass their allowance at the same one.

## Fix

Nodes of one role take turns of 5 s by the time of day, and each may begin a collection only in the first 2 s of its own (`Turn`). Clocks that are seconds apart undo this, and nothing else.

## Test

`HeapKeeperTest.busyTwinsDoNotPauseTogether`, which failed before. In a later run of the outsider's schedule the two collected four seconds apart. Queries were still late there, because both had fallen behind ([C2](C2-risk-replicas-fall-behind.md)).

## Cost

Garbage may grow for up to 5 s more for each node of the role, and 40 s at most, before it is collected.
