# L15: Nothing had checked the two seconds in an upgrade of this design

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. guarantees.md cited `LiveUpgradeTest`, which measures no wait, and `upgrade.toml` cannot run in the compact layout.

## Cause

That workload asks for 36 replicas, and a test in `mvn verify` may assert no speed.

## Fix

The outsider's schedules `upgrade` and `way-back` time every request through a roll in each direction. `workloads/upgrade-compact.toml` is `upgrade.toml` without its `replicas`. guarantees.md no longer cites the test for time.

The older binary is still today's without the second rules. There is no other: every earlier build has another data format, and is refused.

## Test

[Journal 192](../192-the-promises-checked-from-outside.md) has the runs.

## Cost

None.
