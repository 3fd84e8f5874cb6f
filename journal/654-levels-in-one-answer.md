# 654: A side's levels in one answer

## The problem

In the target at 75b0a40a, the only broken promise was that some subscribers got nothing for 3.05 s after their zone was cut off. The samples show that nine in ten had logged in elsewhere after 1.1 s, and all after 2.1 s.
The lateness was on only the last stamps before the cut, which is how the conflated view shows. So they were probably waiting for their new front end to copy a book that nobody there had followed.

We played the fall in venue time, and read every book as a front end would. A fall leaves up to 4,800 levels of offers behind it. A replica listed at most 1,024 levels at once, and otherwise went through the orders, 2,048 for each round trip.

| The offers of the book of rank | Levels | Round trips | By orders, µs | By levels, µs |
|---|---|---|---|---|
| 1 | 3,738 | 71 | 37,400 | 1,260 |
| 20 | 3,603 | 8 | 4,760 | 1,090 |
| 50 | 2,987 | 4 | 2,240 | 670 |
| 200 | 1,198 | 1 | 770 | 170 |

The subscribers of one zone need about 320 copies, of books from about rank 15 down. Their looks used up 0.94 s of the replicas' pacing, and each round trip waited in that queue again.

## Options

| | |
|---|---|
| **List up to 8,192 levels at once, and charge the look by their number** | Chosen. With round trips of 200 ms, a book of 5,000 levels took 2,225 ms before, and now takes two round trips (`MarketDataTest`) |
| Every front end keeps the levels of every book | No copy would be needed. But those threads are 55 to 65% busy already, and their memory would grow with the books. Not built |
| More copies at once | This was our first guess, and wrong: a thread needs about 40, and runs 32 |
| The core lists levels from any price on | Looks would stay short, but take five round trips. Not built |

## What it costs

Such a look can now stop a deciding thread for 2 ms, where a range took 0.8. We had no profile of the real wait, so only another run on separate machines can show that this was all of its cause.
