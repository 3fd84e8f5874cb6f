# CC5: `recover` chose a sequencer that had been removed

Status: fixed.

Found by: a test of recoveries on real processes.

## How it showed

The plan gave the records to a removed sequencer, which refused them.

## Cause

The planner went by the gauge `voter`, which also counts a member that is leaving.

## Fix

It goes by whether a sequencer is among the members of its own log, as the put-back does.

## Test

`PlannerTest.oneThatWasRemovedIsNotGivenTheRecordsThoughItsLogIsTheBest`.

## Cost

None.
