# 1072: Witnesses still read the relays, which are not paced

## The problem

A relay passes a block on once two sequencers have sent it, and one of those is on another machine. A witness that took the block from its own zone's sequencer would save that crossing and the relay's thread.
No order would then wait for the relays, so they could be sent fewer and larger frames.

## What it gains

These took turns in [the runs of 1070](1070-front-ends-compare-chain-values.md#what-it-gains). Each figure is p50 as a ratio to the product's in the same run.

| | 40,000 a second | 1,000 a second | Processors at 40,000 |
|---|---|---|---|
| A witness reads its own sequencer | 0.93, 0.95, 0.98 | 1.01, 0.99, 0.99 | 1.00, 1.02, 1.03 |
| And relays are paced at 2 ms | 1.03, 0.93, 0.98 | 1.02, 0.99, 1.00 | 1.02, 0.95, 0.95 |

In the one run at 300,000 a second the ratios were 1.05 and 0.99, and the processors 1.03 and 1.02. The prototype, with half a millisecond between nodes, had 0.82 to 0.84 for the first row.
On seven crowded processors it gained 12 to 16% by pacing relays, attestations and word of commits together. With processors to spare, nothing of that showed.

A witness that reads a majority of the sequencers itself is as safe as a relay, and saves no crossing. [248](248-witnesses-stay-behind-the-relays.md) measured 1 to 2% for it.

## Why it is not in the product

On one machine it gains a few percent under a moderate load, and nothing at peak, where it gives sockets to the thread that limits a crash. Between machines the gain is real, but these would have to be built first.

1. **A damaged sequencer spoils its witness's core.** The witness must hold its digests against the relay's, and wait for that verdict before any fence, or it is fenced though sound. It must then rebuild, which takes seconds.
   A fault that now costs nothing would leave the venue with no witness to spare, and would stop trading if another were down.
2. **No two witnesses may read one sequencer,** also while their cluster files differ. Otherwise one damaged sequencer has a majority.
3. **Clients could hear of records that no relay has.** The guard of `override` (promise 147) asks the relays what lies beyond the best log. Pacing would widen that gap from microseconds to 2 ms.
4. **The leader's witness would be a crossing behind the followers',** which learn of a commit sooner. Two desks in three are linked to it, so they would gain nothing from comparing as well. Five crossings for all need a third link that brings only chain values.
5. **Pacing delays whoever still reads the relays:** liquidations, and in the spread layout gateways and market data.

## A way that may avoid the first two

The leader could number an entry before it is committed, and send the witnesses that digest at once. It would arrive before the follower's block does. A witness would then have two sequencers' word with no further crossing, and no core could be spoilt by one.
The leader would need a numbering that can be taken back. That is reasoned, and not built.
