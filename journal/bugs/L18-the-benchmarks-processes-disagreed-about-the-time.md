# L18: The benchmark's processes disagreed about the time

Status: fixed.

Found by: a full build, in which `BenchTest` failed.

## How it showed

A run of eight seconds reported that its load had sent every request about 34 s late. No answer was wrong or missing.

## Cause

Each process sets its `RunClock` by the wall clock once, and the test's process had done so minutes before the run. The kernel's log shows that the machine was suspended in between.
We infer that the wall clock then stepped, so that the load, which started later, was that far ahead.

## Fix

`meridian bench` and `meridian chaos` set their clock again as each run begins, and hand its offset to each load process that they start. All then count from the machine's monotonic clock, which no step moves.
A load process on another machine still goes by that machine's wall clock.

## Test

`RunClockTest.aStepOfTheWallClockBeforeARunDoesNotMatter` fails without this. A test may not set the machine's clock, so it puts its own `RunClock` an hour back, which is what a step forward does to a running process.
It then compares that clock with a new process's.
`norDoesOneWhileItStartsItsProcesses` makes the step after the run has begun. It was kept as an expected failure until the offset was handed on.
