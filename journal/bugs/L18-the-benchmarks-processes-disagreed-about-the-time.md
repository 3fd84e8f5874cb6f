# L18: The benchmark's processes disagreed about the time

Status: partly fixed.

Found by: a full build, in which `BenchTest` failed.

## How it showed

A run of eight seconds reported that its load had sent every request about 34 s late. No answer was wrong or missing.

## Cause

Each process sets its `RunClock` by the wall clock once, and the test's process had done so minutes before the run. The kernel's log shows that the machine was suspended in between.
We infer that the wall clock then stepped, so that the load, which started later, was that far ahead.

## Fix

`meridian bench` sets its clock again as a run begins. No test steps the wall clock, so none fails without this.

## Still open

A step of the wall clock while a benchmark is starting its processes can still make it report a late load. No test shows it.
