# X15: One starved run had violations of an unknown kind

Status: fixed in the test. The kind of that run's violations cannot be known.

Found by: the work that [journal 611](../611-what-is-left-of-the-short-waits.md) describes.

## How it showed

A run of `spot.toml` on an experimental build counted 22,762 violations. Its log was lost, and two repeats had none or only late outcomes.

## Cause

The last line of `bench` gave only the total, and the script kept nothing else.

The violations were probably lateness. The machine's load average was near 280, and the run beside it had 57,518 late outcomes and no wrong answer. A later run of the released build on one processor had 284, all `LOAD_LATE`.
That is no proof. But the build was an experiment that was never released.

## Fix

The last line now names each kind with its count, and the scripts that keep other lines keep those counts too. A run with a wrong answer also [keeps its sequence](../../docs/checker.md#after-a-wrong-answer).

## Test

`SummaryTest.theLastLineNamesEachKindOfViolation`.
