# O10: One client could put seconds of matching in front of everybody

Status: fixed.

## How it showed

A session without a rate limit sent 1,000 orders that each met 1,000 others. A quiet trader waited 4 s behind them.

## Cause

Only sessions with a rate limit paid for meetings, and at most a burst.

## Fix

Meetings cost any session at least 10 µs each, by eights, and one without a limit may be 500 ms ahead. That is 50,000 meetings at once and 100,000 a second; beyond it, orders get `RateLimit`. A session that has a limit may still be as far ahead as its burst allows, and a firm has this for each of its sessions.

## Test

`LimitsTest.evenByASessionWithoutARateLimit`, which failed before, and the differential test. In the reproduction the quiet trader now waits 0.8 s on busy processors. It still reports the bug, because it counts the rejected sweeps ahead of that trader as if they had executed.

## Cost

The rules change in both versions.
