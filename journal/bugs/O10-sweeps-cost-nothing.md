# O10: One client could put seconds of matching in front of everybody

Status: partly fixed.

Found by: the reviewer of order entry, at c2afe8e.

## How it showed

A session without a rate limit sent 1,000 orders that each met 1,000 others. A quiet trader waited 4 s behind them.

## Cause

Only sessions with a rate limit paid for meetings, and at most a burst.

## Fix

Meetings cost any session at least 10 µs each, by eights, and one without a limit may be 500 ms ahead. That is 50,000 meetings at once and 100,000 a second; beyond it, orders get `RateLimit`.

An account has the same allowance, which all its sessions share, whatever their limits and bursts. For many accounts, a limit on the whole venue would let one client deny everybody else their large orders. So the venue's backlog of meetings
refuses nobody, and raises their price instead (`SweepQuotas`). The backlog then stays under about 0.7 s and one sweep for each account that is sweeping, at 4 µs a meeting. An order with fewer than 8 meetings costs an account nothing.

The long search for theft then found that a trader who had used up this allowance could not close a position (seed 201). A reduce-only ImmediateOrCancel order now has as much room again.

A review found two things that take many accounts. Each account gets one sweep in, whatever its price, so 400 of them can put more than 500 sweeps ahead of a quiet trader. And 100 can make meetings so dear
that another trader's one order of 1,000 meetings overdraws the room for closing too. A separate allowance for closing would mend the second, but give every account two sweeps, and so make the first twice as easy. What is left to try is
to cut orders short at a few meetings while the backlog is over a second. That lets whoever has so many accounts deny others their large orders, but not their outcomes.

## Test

`LimitsTest.evenByASessionWithoutARateLimit`, which failed before, and the differential test. In the reproduction the quiet trader now waits 0.8 s on busy processors. It still reports the bug, because it counts the rejected sweeps ahead of that trader as if they had executed. A copy that leaves those out finds 51 ahead, and says that the bug is gone. A review counted them again: 51 executed, 949 got `RateLimit`, and the quiet trader waited 410 ms.

A review found that the first test was less strict than the reproduction. `SweepsTest` now sends the reproduction's 1,000 sweeps at one instant: 51 execute, where the reproduction allows 500. Its cases of twenty sessions, a huge burst, a hundred accounts and closing failed before the account had an allowance.

## Cost

The rules change in both versions, and the snapshot has a new table. An account that has swept too much gets `RateLimit` on all its sessions, for about as long as the venue's backlog, but can always cancel.

## Still open

A client with about 400 accounts can still put 2 s of matching in front of everybody. With about 100, it can keep a trader who has just met 1,000 orders from closing, for longer the more accounts it has:
`SweepsTest.hundredsOfAccountsLeaveOthersTheirTwoSeconds` and `SweepsTest.evenWhenOthersHaveMadeMeetingsDear`.
