# KN4: A fast clock let late FIX orders execute

Status: fixed.

Found by: a second look at the known bugs, at 908eb3d2.

## How it showed

An engine's clock was 4 s fast, and its link held all that it sent for 4 s. Its orders filled 4 s after they were sent.

## Cause

`EngineClock` believed a Logon whose SendingTime was about right by the front end's wall clock. The two errors cancel there. [CL1](CL1-a-slow-logon-let-late-orders-execute.md) had left that case.

## Fix

No wall clock is used. The age of an order is the most that round trips allow. See [journal 891](../891-an-engines-clock-by-round-trips.md).

## Test

`EngineClockTest`, with a delay and a lead of 4 s and of 60 s. `FixOrdersTest.anEngineThatReadsOnlyAfterItsFirstOrderIsNotToldThatThatIsStale` holds the other side.

## Cost

An engine that is silent for 0.25 s after its Logon must answer a TestRequest. An order's age now includes the way from the venue to the engine.
