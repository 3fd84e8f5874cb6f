# Mass quotes

**Problem.** A market maker could not requote in one message. The goal was that a quote of ten orders should cost the venue under a third of ten requests. **That goal is missed.**

## The design

| [The draft](325-rules-for-stops-quotes-and-auctions.md) had | What was built, and why |
|---|---|
| Ten numbered places on each side | A request states the whole ladder, and quotes are matched by price. With places, a ladder that moves by a tick loses every place in the queue. By price, only the ends change |
| Quotes that can take | They are post-only. So there is no budget of meetings, no self-trade rule, and no fill before the outcome |
| A reference for each place, used again | The request's ID plus 10^14 for each entry. The SQL history and the order's row need one that is positive and never repeats, and it marks a quote without a new column |
| A block of fixed length | It ends with the last entry, which makes 188 bytes for ten. Release 0.3.0 cannot sequence a repeating group |

A quote is an ordinary order's row. A session's quotes on a book form a ring, in the links that only reduce-only orders had used.

## What it costs

The [workloads](../experiments/quotes) have 100 makers on 400 books. Nearly all ten orders of each quote move, which is the dearest case. The other side moves as many orders by replaces.

| Where | A quote of ten | Ten replaces | Runs |
|---|---|---|---|
| The whole venue on 32 quiet processors, at 300,000 orders moved a second (ec0d63de) | 361 µs | 378 µs | One each |
| The whole venue on 7 shared processors, at 110,000 | 425 to 443 µs | 428 and 441 µs | Three each, in turns. The third of replaces was starved, and shed |
| The core alone, on shared processors | 9.8 to 15.8 µs | 7.9 to 10.3 µs | Six and three |

All are processor time. I had expected the saving to come from sockets and consensus, since a request costs 60 µs at the peak and the five cores only about 10 of those. But that is with 60,000 sessions that send one request at a time.
A maker's ten replaces already share their writes and their Raft entry. On 32 processors the front ends for orders fell from 2.40 processors to 1.28, and the makers' own load from 2.23 to 1.02, while the witnesses rose from 2.19 to 2.58 and the sequencers from 2.39 to 2.51.

Much of the rest is fixed. On 7 processors, 11,000 single replaces a second cost 425 to 429 µs each, which is what as many quotes did. There a quote cost the replicas about 35 µs more than a single request.
Added to the peak's 60 µs, that would be a sixth of ten *unbatched* requests. That is an estimate, and it is not the comparison that a maker would make.

A third is out of reach while all ten orders move, because each must leave one level, join another, pass risk and give two messages of the feed, in every replica. Quotes that stay cost none of that. No workload measures a ladder in which most stay.

## What did not help

Resting the new orders was 37% of the core's time, mostly cache misses, so I had the core read ahead for all the entries (commit 61ffdb6d). Over eight runs in turns, the median processor time for 400,000 quotes went from 5,030 ms to 5,000, within a range of 4,110 to 6,320. It was taken out again.

Not tried: moving a quote's row instead of freeing one and taking another, and leaving quotes out of their session's other ring. Index and rings are about a quarter of the core's time, so neither could reach the goal.

## Under faults

`with-faults.toml` sent 269,672 requests, nine in ten of them quotes, while the leader, a front end, a witness and a risk replica were killed and the leader was paused. The checker found no violation. On shared processors the worst wait was 1,859 ms, at the front end's death, and 0.35% was shed.
