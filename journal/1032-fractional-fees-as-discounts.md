# 1032: A fraction of a basis point is a discount from a whole one

**Problem.** Venues charge rates such as 5.5 basis points, and every rate was a whole number in a released message. The options were reasoned.

| Option | Verdict |
|---|---|
| New fields in millionths, in place of the old | Holds, the held rate in each order's row and every risk check would change, and an older client would read no rate at all |
| Fractions only in fee tiers | Two messages change instead of six, but a book's own rate stays whole |
| A request of its own | A listing or an amendment would take two steps, with a wrong rate between them |
| Keep the whole rate, rounded up, and append a discount | Chosen. Only the fee of an execution changes, and an older client reads a rate that is never too low |

The price is that a resting order is protected against a rise only from the next whole basis point.

A limit on one account's position is one more column of its choice for the book ([1030](1030-isolated-positions-are-pools.md)), so accounts without one pay for a flag that they already test.
