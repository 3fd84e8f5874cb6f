# L7: The simulation's check that no order is shed early was lowered twice, and any client's wait excused every front end

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. The first rule, that nothing is shed within a second, fails 280 of 24,173 runs.

## Cause

The venue's own limits were lowered on purpose, to half a second and to 100 ms in an overload, since a longer queue broke the two seconds at twice the capacity. The check followed, but more loosely
than [protocol.md](../../docs/protocol.md#4-sending-too-much) says.

## Fix

The simulation now sees when a front end reads each request (`RequestReads`). An order may be shed only a second after one front end has read it, or if that front end read another order on the same connection half a second or more after it.
That holds for quiet sessions and after a stall too. Time spent at another front end counts for nothing.

## Test

`SimulationTest`, and the planted bugs `SHED_TOO_SOON` and `SHED_AFTER_HALF_A_SECOND`.

## Cost

None.
