# 470: Taking thirteen fixes out again

## The problem

[The check before 0.3.0](380-the-check-before-release-0-3-0.md) found 13 bugs whose pages name a test, but do not say that it was seen to fail.

## What was done

Later work had rewritten the code of most fixes, so their commits were not reverted. Instead [one script](../experiments/undone-fixes) takes the deciding lines of each out of a copy of 0.3.0, and runs the named tests. With nothing taken out they all passed.

| Bug | What was undone | Failed |
|---|---|---|
| U3 | A resume is not held against lost history | 4 of 4 cases of `TimelineTest`'s method, and 9 of 13 in `LostFeedHistoryTest` |
| U5 | `SetLimits` keeps the old ceiling | 4 of 11 in `PriceCeilingTest` |
| U8 | `trade.py` reads only while it awaits an outcome | Its test |
| U9 | An unreadable Logon is closed in silence | 13 of 15 cases |
| U11 | A credit is told to nobody | `ReconciliationTest` |
| U12 | Both gates are open | 4 of 13 in `NoRiskReplicaTest`, and the case of `DeclaredFeedsTest`. `RiskTest` and the alerts were not tried |
| U14 | Both clients connect anywhere | All three tests |
| U15 | The stream and the archive ignore the period | The cases of `ShortOfDiskTest` and `RetentionPeriodTest`. `DisksTest` was not tried |
| U16 | `OutputAtRisk` is a ticket again | **Nothing** |
| U19 | A command logs in without looking | Its test |
| T1 | Judging reads each chunk. This only imitates the old code, which is deleted | Its test |
| T3 | Offered logins never time out, and the allowance is not renewed | 2 of 7 cases |
| T4 | The election takes another lock; it ignores the term | One test for each |

The alerts' tests checked that `ArchiveWaitsForRoom`, `OutputAtRisk` and `HistoryAtRisk` fire, but not that they page, which was the bug. They do now, and fail with that one as a ticket. The unit that waits for the clock still has no test.

The first attempt at U15 changed only how the period is worked out. `RetentionPeriodTest` passed, because its fixture works that out itself.

## The other conditions on 0.3.0

Eleven reproductions say "gone", and those of U4 and U5 have no scene, as before. `./meridian demo` passes. `peak.toml` and `failover.toml` need a whole machine, and were not part of this check.
