# O10: One client could put seconds of matching in front of everybody

Status: fixed.

## How it showed

A session without a rate limit sent 1,000 orders that each met 1,000 others. A quiet trader waited 4 s behind them.

## Cause

Only sessions with a rate limit paid for meetings, and at most a burst.

## Fix

Meetings cost any session at least 10 µs each, by eights, and one without a limit may be 500 ms ahead. That is 50,000 meetings at once and 100,000 a second; beyond it, orders get `RateLimit`. A session that has a limit may still be as far ahead as its burst allows, and a firm has this for each of its sessions.

## Test

`LimitsTest.evenByASessionWithoutARateLimit`, which failed before, and the differential test. The reproduction counts rejected sweeps as if they had executed, so its wait is the figure to read.

## Cost

The rules change in both versions.
