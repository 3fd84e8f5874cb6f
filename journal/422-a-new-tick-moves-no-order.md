# 422: A new tick moves no order

## The problem

Levels lie in pages by price over tick, and each order names its level. Changing the tick of a book with a million orders must delay other books by under 100 ms.

## Options

Only the last was built. The others were judged from the layout.

| | |
|---|---|
| Move every order in one record | A million cache misses, which is about the whole allowance |
| Sweep away what does not fit, as in [325](325-rules-for-stops-quotes-and-auctions.md) | The survivors must still move, and a finer price has no place until they have. Traders lose their orders and their priority |
| Pages by price alone | A book with a tick of 10 would have one or two prices in each page, for ever |
| **Orders stay, and other prices get a second ladder** | Chosen. No sweep, no follow-up work and no new reason to cancel |

A side keeps the tick that it had when this copy of the state was made. Any other price goes to a ladder by price alone. Once a side has used that, finding its next level asks both.
Loading a snapshot takes the present tick, so replicas may differ in layout, which no output shows.

## Fees and margin

A hold is worked out again when it is released, so an order must remember its rate. It keeps the difference from the listed rate in 11 bits of its first line, which the queue's links did not need. That is 0 until an amendment, so old hashes stand.
The draft let an order keep both of its old rates, so that a rebate could exceed a new taker's fee. Now fills pay the present rates, up to the one that is held.

New margin rates count as a move of the marks that no estimate outlasts. At first that also made every account due for the cover, and the next withdrawal took 105 ms among 500,000 positions.
Rates change nobody's equity, so the cover now leaves that move out.

The draft let maintenance rise as far as the old initial rate. But orders lapse at half of that rate, so a rise from 1% to 10% revived orders whose loss the account had never covered, and a colluder could bankrupt it at still marks.
`AmendedMarginTheftTest` shows that. One step may now at most double the rate.

## Figures

`AmendmentTimes`, in core/scenarios, gives the thread's processor time on a book with 1,000,000 orders and 500,000 positions. The machine was shared.

| | |
|---|---|
| The first amendment of a process, which loads classes | 8 ms |
| Any later one: tick, fee or margin | 0.4 to 0.8 ms |
| A million orders and cancels at the best price, on the listed tick | 734, 793 and 886 ms |
| The same on a fifth of that tick | 766 and 798 ms |
| The same on five times that tick | 815 and 830 ms |

**On a cluster at peak, the 100 ms has not been shown.** One run of `workloads/amendment.toml`, with venue and load on 32 cores, had no violation and shed nothing. But p99 was 44 ms before the amendments, 92 ms on the finer tick and 229 ms on the coarser, and the worst wait was 350 ms.
The load generator was itself 145 ms late at p99, and market data only 18 ms, which points to the machine. That is a guess until the same workload has been run in turns without its `tick` lines.
