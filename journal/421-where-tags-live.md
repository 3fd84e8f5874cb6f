# 421: Where tags live, and for how long

## The problem

A repeated request must make one order, through any front end and after any failover. So a tag must outlive its order, and a plain order must not pay for that.

## Decisions

**A table of their own,** with 160 bytes for each. An order leads to its tag from its second cache line, so a plain one pays a branch when it ends. Only the acceptance repeats a tag: 36 more bytes in every fill and cancel would have been paid by everybody.
An ended tag keeps its order's price and fills, since that is what a client who has lost an outcome asks for.

**Five minutes, without exception.** The draft kept ten, but forgot an account's oldest beyond 10,000. At 10,000 orders a second that is one second, which is less than a failover. A limit must therefore refuse new tags and never forget old ones.
Outages do not count, since the retry comes just after one.

**A fair share.** The first rule gave accounts with over 1,000 tags three quarters of the places together, as for orders. One flood would then have refused every account that sends four orders a second.
Now an account may have three times what is still free, so the largest is refused first.

**Only once the version is final.** That spares a rollback from taking tags off orders.

**Lists go in the order of a mass cancel,** by session, book and age, since the core can walk that. By order ID, as drafted, each page would have visited all of the account's orders.
If the last order of a page has gone, the core looks for its place among the newest 2,000, and otherwise the client steps back.

**A buy by amount is sized by the walk of a fill-or-kill,** and is then an ordinary order. The draft had orders of quantity 0, which matching, drop copy, the history and every client would have had to learn.

## What failed

`detail` was at first 1 for a price above the ceiling under every version. `RecordedHistoryTest` caught it.
