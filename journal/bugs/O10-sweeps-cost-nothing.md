# O10: One client could put seconds of matching in front of everybody

Status: partly fixed.

## How it showed

A session without a rate limit sent 1,000 orders that each met 1,000 others. A quiet trader waited 4 s behind them.

## Cause

Only sessions with a rate limit paid for meetings, and at most a burst.

## Fix

Meetings cost any session at least 10 µs each, by eights, and one without a limit may be 500 ms ahead. That is 50,000 meetings at once and 100,000 a second; beyond it, orders get `RateLimit`. A session that has a limit may still be as far ahead as its burst allows, and a firm has this for each of its sessions.

## Test

`LimitsTest.evenByASessionWithoutARateLimit`, which failed before, and the differential test. In the reproduction the quiet trader now waits 0.8 s on busy processors. It still reports the bug, because it counts the rejected sweeps ahead of that trader as if they had executed. A copy that leaves those out finds 51 ahead, and says that the bug is gone.

A review found that the first test was less strict than the reproduction. `SweepsTest` now sends the reproduction's 1,000 sweeps at one instant: 51 execute, where the reproduction allows 500. It also shows that twenty sessions of one client get all 1,000 through. A limit for the whole venue would let one client deny everybody else their large orders, so that needs a share for each firm, which the core does not have.

## Cost

The rules change in both versions.

## Still open

Sweeps are limited for each session alone. A client that has been given many sessions without a rate limit, or one with a burst of over 60,000, can still put seconds of matching in front of everybody: `SweepsTest.andManySessionsTogetherLeaveOthersTheirTwoSeconds`.
