# P13: Both risk replicas stopped to collect their heaps at the same moment, and queries waited 2.8 s

Status: open.

## How it showed

Once, in the outsider's `overload` schedule, which squeezes all five replicas onto one processor. Their full collections took 1.1 and 1.3 s there, and a tenth of that on idle processors.

## Cause

`HeapKeeper` staggers twins' allowances by 8 MB, and looks once a second. Under load more garbage than that comes between two looks, so both pass their allowance at the same one.

## Fix

None yet. Twins could take turns by the clock, as snapshotters do by markers.

## Test

`HeapKeeperTest.busyTwinsDoNotPauseTogether` is expected to fail.

## Cost

None.

## Still open

Under load both risk replicas can stop to collect garbage at the same moment. Where processors were short, that kept queries waiting for 2.8 s. `HeapKeeperTest.busyTwinsDoNotPauseTogether` shows it.
