# 251: Risk keeps up by doing less

## The problem

A risk replica looked at 512 accounts every 2 ms, on the thread that applies the sequence. With a million accounts a pass would take 4 s, and a fall of 1% a second uses up a maintenance margin sooner than that.
Each ranking for deleveraging was a second pass, over every position. In `twice-the-peak.toml`, with 200,000 accounts, an unhealthy account waited 3.2 s at the median, and 4.6 s at p99.

## Options

| | Why not |
|---|---|
| A faster scan | Four passes a second over a million accounts, at two cache lines each, would still take much of the thread, with no trading at all |
| Follow every account from the core's output, on the role's thread | That is over a million messages a second in each risk replica, and a second copy of the rules of margin |
| Read each changed account in full, and give it price levels | In `crash.toml` all 40,000 accounts change several times a second, and each has orders on dozens of books. That is more work than the scan |
| **Price levels for accounts that are left alone, and the core's quick check for the others** | Chosen |

Only the last was built. The others were ruled out by this arithmetic.

The core sets one bit when an account changes. The role reads such an account in full, and keeps its positions and a level for each. Until then the account is checked in every pass, which takes constant time if it has margin to spare.
An account with n positions is read only in every nth pass, so a busy one costs at most about twice its checks.
So the work follows the trading, and not the number of accounts. The checks, the reads and the reviews of accounts in distress are still on the core's thread. The search by price and all of the ranking are not.

The levels of one side of a book lie in a plain array, which is passed over only when the price has reached the nearest of them. A heap would cost several cache misses for each change, and changes are far more frequent than prices.

## Why no account is missed

Let `f` be the account's equity beyond maintenance, less a few atoms for rounding, over its gross value and maintenance together. Take a position worth `v`, whose margin is `m`, and let its mark change by the share `x`, and its funding by the share `w` of the mark, either way.
The levels fire when `-x + 2w ≥ f` for a long, and when `x + 2w ≥ f` for a short and for anybody with orders.

- A short, or an account with only orders, loses at most `v(x + w) + mx`. Below its level that is under `f(v + m)`.
- A long with orders has both levels, so `|x| + w < f`, and the same bound holds.
- A long without orders loses at most `v(w - x) + mx`, and `m ≤ v/2`. If `x ≤ 0` that is under `fv`. If `x > 0` it is at most `v(w - x/2)`, which is under `fv/2`. This case is why funding counts twice.

These add up to less than what the account had to spare. `MarginWatchTest` compares every pass with a plain scan, over 24 generated histories of 60,000 records.

## Figures

[risk-looks](../experiments/risk-looks) gives the processor time of one replica's looks. The workload is the 30 s fall of `twice-the-peak.toml` at a quarter of its rate. There was one run each, side by side on a very busy machine, so trust the ratios.

| | Before | After |
|---|---|---|
| Finding accounts | 0.74 s, for a pass every 0.8 s | 1.07 s, with prices seen every 20 ms |
| Ranking | 12.54 s | 1.17 s |
| Reviewing accounts in distress | 1.20 s | 1.08 s |
| All | 14.5 s | 3.3 s |
| Liquidations | 201,000 | 331,000 |

At the full rate, all of them together took 20.2 s before and 6.5 s after. There are more liquidations because each comes sooner, and so closes less.

`crash.toml` is the hard case, because every account is busy. In the first 20 s of its fall the looks took 5.3 s on that machine, of which 3.2 s was copying accounts for rankings.
Asking for a ranking only once an account is halfway to being deleveraged made that 2.7 s, and 5.0 s in all. It also halves the time in which the ranking can be made, so we left it out.

## Wrong guesses

- We blamed the scan, and it was the ranking. The scan was cheap only because it was slow.
- We trusted the generated histories to test funding. With the allowance for funding taken out, all 24 still passed, so it now has a case of its own.
- With 4,096 proposals on their way instead of 1,024, a third of 25,000 deleveraged accounts were closed too little. The role had left the penalty out of what it expected the core to close, so later proposals named holders who had gone.
- The queue of distressed accounts was rotated in every step, to find those that were due. That was over a quarter of the role's own thread. It is now ordered by when each is due.
- We expected a quick search to meet the mark of 500 ms. Replayed in venue time, the median lag was 2 ms, but p99 was 1,718 ms. Liquidations empty a book near the mark many times a second, and an account that found it empty rested for up to a second.
  At one moment 8,000 of 10,000 unhealthy accounts had bids waiting for them. The role now watches those books, and wakes their accounts in turn. Over the first 18 s of the same fall, which include the worst of it, p99 is 252 ms.
