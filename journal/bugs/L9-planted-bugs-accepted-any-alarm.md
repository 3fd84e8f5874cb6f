# L9: Eight planted bugs counted as caught by any alarm, even one that they had not caused

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. A seed that failed for a real reason would have passed those eight cases.

## Cause

`PlantedBugsTest` had an empty alarm for them, and never asked whether the seed failed without the bug.

## Fix

Every bug names its alarm. Each seed that fails with the bug is run again without it, and must then pass. That replaces the old rule that the first failing seed must give
the right alarm: one bug can rightly break several checks, and which comes first changes with any change of timing. The limit stays at 1,000 seeds for the same reason. When this
was made every bug was caught within the first 200, and so within the old 300.

## Test

`PlantedBugsTest`. With a wrong alarm for `SECOND_COPY_PASSED_ON` it failed, where the old form could not.

## Cost

None.
