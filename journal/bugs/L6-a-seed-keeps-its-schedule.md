# L6: Chaos changed every seed's schedule after two seeds had failed

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

Seed 25 once isolated one witness and corrupted another, and failed. Later it isolated a relay, and passed. Seed 34 went the same way.

## Cause

`ChaosPlan` picks targets from a list, which grew from 14 entries to 21. The only test compared a seed with itself in one build.

## Fix

The two schedules that failed are `workloads/chaos-25.toml` and `chaos-34.toml`. The present draws are frozen. The list is left as it is, since
changing it would move every seed again. Sequencers have 38% of the faults in it, against 36% at first, and relays 10%, against 14%.

## Test

`ChaosPlanTest.aSeedKeepsItsScheduleFromBuildToBuild` holds 500 seeds to one checksum. [Journal 192](../192-the-promises-checked-from-outside.md) has the runs of the two workloads.

## Cost

None.
