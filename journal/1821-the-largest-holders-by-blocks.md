# 1821: The largest holders, block by block

**Problem.** When no ranking is ready, the core deleverages the largest holders. [320](320-the-core-calls-its-own-roll.md) put a side's holders in order at the first question, by a visit to all of that book's. At the target's size the busiest book has 89,000, which took 14 to 32 ms on a shared Zen 5 machine.
On separate Zen 4 machines that was 3.1 to 4.4% of three witnesses' deciding threads in seconds 7 to 15 of the fall, by their profiles.

| Option | |
|---|---|
| A heap that is always kept | Two or three cache misses for each fill, as 320 found |
| Build the order in ticks | Nothing says beforehand which side will be asked |
| Only the highest rank of each block, with no heap | A maker that gives a little to each liquidation would have its block visited each time. Dropped on paper |
| **The highest rank that each block of 1,024 accounts has had, and a heap that visits a block when its ceiling is on top and out of date** | Chosen |

The answers are the same. These are from a tape of the target's first 15 s with every risk replica behind, one run each, side by side.

| | Before | After |
|---|---|---|
| Longest `Liquidate` | 20.2 ms | 9.2 ms |
| Those over 1 ms; over 5 ms | 28; 8 | 4; 2 |
| Putting holders in order, as a share of the thread | 1.6% | 0.9% |
| Keeping the ceilings | | 0.5% |

On a tape with a gap of 8%, the longest fell from 18 to 20 ms to under 6.

**So it shortens the stops, and saves no time on these tapes.** Every fill that enlarges a position now pays for a ceiling, whether anybody asks or not. The ceilings take 16 KB for each perpetual, which the footprint does not count.

**What is left.** Risk replicas' own counterparties are often the large holders too, so their ceilings go out of date together. The first question below the makers then visits many blocks in one record, which is the 9 ms.
