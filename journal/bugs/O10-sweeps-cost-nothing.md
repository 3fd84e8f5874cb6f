# O10: One client could put seconds of matching in front of everybody

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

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
that another trader's one order of 1,000 meetings overdraws the room for closing too. Both are mended by cutting orders short at 7 meetings, which cost nothing. That befalls every trader's order while the venue's backlog is over 1.25 s, so no number of accounts can make it longer.
And an account's allowance no longer refuses an order that closes, but cuts it short.

## Test

`LimitsTest.evenByASessionWithoutARateLimit`, which failed before, and the differential test. In the reproduction the quiet trader now waits 0.8 s on busy processors. It still reports the bug, because it counts the rejected sweeps ahead of that trader as if they had executed. A copy that leaves those out finds 51 ahead, and says that the bug is gone. A review counted them again: 51 executed, 949 got `RateLimit`, and the quiet trader waited 410 ms.

A review found that the first test was less strict than the reproduction. `SweepsTest` now sends the reproduction's 1,000 sweeps at one instant: 51 execute, where the reproduction allows 500. Its cases of twenty sessions, a huge burst, a hundred accounts and closing failed before the account had an allowance. `hundredsOfAccountsLeaveOthersTheirTwoSeconds`, `evenWhenOthersHaveMadeMeetingsDear` and `beyondWhichOrdersAreCutShort` failed before orders were cut short.

## Cost

The rules change in both versions, and the snapshot has a new table. An account that has swept too much gets `RateLimit` on all its sessions, for about as long as the venue's backlog, but can always cancel.
A client with hundreds of accounts can now deny others their large orders, though not their outcomes: what is left after 7 meetings is cancelled with `MatchLimit`, and a fill-or-kill that needs more gets `RateLimit`.
