# 650: Liquidation waits for bids

## The problem

In `target.toml` on separate machines, liquidation's p99 was 2,295 ms, and its mark is 1,000 ([580](580-the-target-again.md)). The time could have gone to the risk replicas' lag, to their pacing, to waiting for bids, or to the way it is measured.

## Taking the causes away

[liquidation-lag](../experiments/liquidation-lag) played the first 18 s of the fall at 7c227537 in venue time, where no replica is ever behind and a proposal takes no time. It looks at one account in 61, every 20 ms. Such a run is deterministic, so each was made once.

| | p50, ms | p99, ms | p99 of the part in which the account could have been closed | Most closes in a second |
|---|---|---|---|---|
| The whole run on separate machines, by the checker | 1,165 | 2,295 | | |
| No lag | 1,579 | 2,259 | 1,840 | 52,000 |
| No lag and no pacing: prices every 2 ms, a ninth of the rest between passes, and no limit on proposals | 1,179 | 2,019 | 20 | 63,000 |

**So the replicas' lag costs nothing that shows, pacing costs 240 ms, and 2 s are spent waiting for bids.** Two ways of measuring that share no code agree at p99.

The 2 s follow from the rules. The fall puts up to 77,000 accounts below maintenance at once, which is far more than the books will take within 1% of the mark. Nobody may be deleveraged until an account is below half of its maintenance margin.
That half is 1.25% of the price, and the price falls by 0.67% a second, in a step every half second. So the wait is four steps.

The goal of 25,000 forced closes in a second among a million accounts is passed twice over in venue time. The real run has no such count, but its waits were no longer, so it closed as fast.

## Options

| | |
|---|---|
| No pacing (`unpaced.patch`) | It still misses the mark by a second. Looks took nearly twice as much of the deciding thread, which is what gives way first. Not kept |
| One empty proposal for each account as soon as it is unhealthy | It would meet the mark and close nothing sooner, as [322](322-proposing-only-what-can-close.md) says. Not built |
| A rule that deleverages whoever has waited for a second | It would meet the mark by taking positions from bystanders, for accounts that can still pay their own way. Not built |

Nothing was changed, and **`max_liquidation_lag_ms` is still missed.** No risk replica can meet it honestly under these rules and with these books.

## Wrong guess

The fourth column first made pacing look like the cause. It counts a moment for every waiting account as soon as one small bid lies near the mark, although that bid can close only a few of them.
