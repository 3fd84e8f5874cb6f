# L7: The simulation's check that no order is shed early was lowered twice, and any client's wait excused every front end

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. The first rule, that nothing is shed within a second, fails 280 of 24,173 runs.

## Cause

The venue's own limits were lowered on purpose, to half a second and to 100 ms in an overload, since a longer queue broke the two seconds at twice the capacity. The check followed, but more loosely
than [protocol.md](../../docs/protocol.md#4-sending-too-much) says.

## Fix

`Waits` now follows each front end apart. An order may be shed only if it has waited 100 ms at a front end at which some request has just waited half a second. Time spent at another front end counts for nothing.

The first rule is not back, because the venue is not meant to keep it. The simulation still does not hold quiet sessions, or the 5 s after a stall, to their whole second: its clients cannot see who a desk counts as
quiet, or when it stalled. `PatienceTest` holds the desk to both, and `OverloadTest.anOutageOfUnderASecondShedsNothing` holds a whole front end to the second. Journal 188 still says "a second", as it was when written.

## Test

`SimulationTest`, and the new planted bug `SHED_TOO_SOON`.

## Cost

None.

## Still open

The simulation does not check that quiet sessions, or anybody just after a stall, wait a whole second before they are shed. `PatienceTest` does, for one desk. No bug of the venue is known to hide behind that, so there is no test to fail.
