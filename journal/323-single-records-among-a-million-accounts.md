# 323: Single records among a million accounts

[million-accounts](../experiments/million-accounts) times single records, by processor time on a busy machine, among 990,000 accounts with 500,000 positions on 280 perpetuals.

## What needed nothing

| | |
|---|---|
| An index price on every book, with funding | 1.3 to 7 ms for all 280. Funding touches no account |
| The state, with 3 million resting orders | 815 MB. Its footprint is 2,559 MB, so it needs a heap of 6.8 GB |
| Its snapshot | 147 MB. Writing it took 1.7 to 2.4 s, and loading it 3.2 to 4.2 s |

Loading has no hot spot. Over three fifths of it is putting the orders back on their books and in their accounts' indexes. That is about the state of `target.toml`, but for its 1,000 books and its spot balances. A whole replica's start with it was not timed.

## A withdrawal stopped the venue for 110 ms

No workload has withdrawals, but a crash does. The first after each 1% of a fall took 109 to 145 ms, because the cover examined every account once the marks had drifted by 2%.

| Option | |
|---|---|
| Let the risk replicas report the deficits | A winner could withdraw between a gap and their report |
| Refuse withdrawals until a pass has finished | They would be refused throughout a crash |
| **Give each account a limit for the drift, and let ticks examine those that are nearly due** | Chosen. No rule changes |

That alone gained nothing: it still took 109 to 134 ms. The drift ended its lap whenever the leader was 1% ahead, so a move of 1% on each of 280 books counted as 350%.
That also voided every estimate of margin on the order path. A lap now ends early only when a book moves for the second time in it. Our first try at that counted funding as a second move, and gained nothing either.

With both, such a withdrawal takes 0.2 to 1.4 ms. A tick takes 0.1 to 0.2 ms here, and at most about 1 ms, where it took 0.15 to 0.45. `Margin.refreshSome` is gone, since the cover's tick does its job.

## What still grows

- A withdrawal after a gap examines every account that the gap could have bankrupted, and again after each price for as long as they are bankrupt or nearly so. With 100,000 that took 80 and 96 ms. Only a rule that waits could bound it.
- `SetLimits` with a lower `maxQuantity` visits every account. An operator asks for that, and seldom.
- The first search for a book's largest holders visits that book's holders ([320](320-the-core-calls-its-own-roll.md)).
