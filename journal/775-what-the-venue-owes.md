# 775: What the venue owes, and whether credit would bound it

**Problem.** Five bugs break the two seconds: [O7](bugs/O7-waits-had-no-bound.md), [X38](bugs/X38-the-backlog-after-an-outage-is-late.md), [X37](bugs/X37-a-lost-zone-in-an-overload.md), [X40](bugs/X40-closing-orders-are-shed.md) and [P22](bugs/P22-late-at-the-start-of-a-flood.md).
We guessed that they had one cause, an unbounded debt, and one remedy, credit that the desks grant. They have three causes, and credit reaches two of them in part. Only the change to closes was kept.

**Method.** [experiments/debts](../experiments/debts/run.sh) runs real desks, cores and client libraries in simulated time. There are 1,500 sessions, as busy as Zipf's law says, and the sequencers carry 20 records a millisecond.
It is deterministic, so each figure is one run of one seed. Only X38 was also run on real processes.

## Where the time goes

**Clients without a window (O7, X38).** The sequence runs at its full rate until the backlog is gone. No rule of admission can shorten that, and such a client would not heed credit.

**A lost zone (X37).** This is a sum of delays, more than a debt. A third of the front ends freeze, and an election takes 400 ms. The slowest request spent its milliseconds like this:

| Load, and what else happens | At the old desk | Until logged in again | Until sequenced | Until answered | In all |
|---|---|---|---|---|---|
| Twice capacity | 808 | 1,069 | 366 | 2 | 2,245 |
| Twice; replicas lag by 200 ms | 815 | 990 | 200 | 202 | 2,207 |
| 1.5 times; links take 200 ms | 531 | 1,342 | 175 | 202 | 2,250 |
| Twice; the election takes 900 ms | 822 | 1,550 | 317 | 2 | 2,691 |

The first column is the desk's own choice. At twice capacity, ages rise to the 800 ms at which overdue requests get most of the window.
With slow links there is also [LT1](bugs/LT1-slow-links-starve-an-overloaded-venue.md): the desks take the delay for a queue, and leave the venue about half idle.

**A cold venue (P22).** A flood of twice the warm capacity meets a venue that has only a quarter of it. If that lasts 1.5 s the worst wait is 1,860 ms. If it lasts 2.5 s, after a busier calm, it is 2,672 ms.
The slowest request was sent 0.4 s into the flood, much as in the real run. A window is a time, so what it admits grows with the flood, and only a count can bound that. Here the debt is the cause.

## What was tried

Each cell has the worst wait in ms, and the thousands of orders that were accepted.

| Design | Zone, twice | Zone, 1.5 times, slow links | Cold for 1.5 s |
|---|---|---|---|
| As it is | 2,245; 79 | 2,250; 48 | 1,860; 62 |
| Credit for 1,000 ms of work | | 2,363; 33 | 6,170; 26 |
| Credit for 500 ms | | 2,266; 41 | 1,683; 46 |
| Credit for 250 ms | 1,697; 79 | 2,011; 46 | 1,468; 66 |
| Overdue requests get most of the window from 500 ms on | 1,893; 79 | 2,256; 46 | 1,849; 62 |
| The same, only for sessions that hold back | 1,888; 79 | | |
| A request of 1.1 s may overdraw the window threefold | | 2,199; 49 | 1,690; 61 |
| A desk accepts a longer queue, and sooner | | 2,347; 57 | 1,801; 63 |
| Resent requests may count as up to 2 s old | | 2,251; 49 | 1,860; 62 |
| A ping counts as latency | | 2,349; 76 | 1,860; 62 |

**Credit** took the place of the clients' windows. Every 50 ms each desk shared out its measured capacity by recent demand, with two requests more for each session. Grants arrived at once and cost no record, which flatters them.
A second's worth, which was the plan, is far worse than today: credit goes by demand and turns go by fairness, so the busiest sessions queue until they are shed.
A quarter of a second is the best design here. But it still takes 2,305 ms with the long election, and in a flood it refused the quiet half of the sessions 2,255 orders instead of 557. We did not measure what it refuses in a burst on an idle venue.

**Sooner by age** (`sooner-by-age.patch`) needs no change of protocol. We lost the zone in nine scenes, seven of which differ only in the moment. Two were late before and none afterwards, with 1,947 ms at worst, but four became slower, by up to 240 ms.
The quiet half had 1,502 orders refused instead of 557. And it failed one of the desks' 543 tests: `windowsCostTheVenueNoOrders` had 97.8% where it asks for 98%. A margin of 50 ms was not worth that, or another constant chosen against the tests.

## Room for closes

We tried letting closes keep the window of 1.25 s in an overload, up to some number for each session. With 256, the busiest session lost none of 500 closes at 1.5 times capacity. But this is the worst wait in ms at twice capacity, when every order is a close:

| Room for closes | 16 | 64 | 128 | No count |
|---|---|---|---|---|
| No fault | 1,182 | 1,648 | 1,940 | 4,177 |
| An election of 400 ms | 1,566 | 1,895 | 2,296 | 3,637 |
| An election of 900 ms | 2,061 | 2,189 | 2,260 | 3,875 |

So closes cannot be both never refused and always in time. Sixteen for each instrument was built first, and dropped for the same reason. What was kept is the least that lets a trader leave every position: sixteen in all, and the first on each instrument.

## What to build next

1. **Credit as a cap beside the window, not in its place.** A notice tells a session how many requests it may have unanswered, and all of a desk's add up to 250 ms of its work. It need not be sequenced, since it decides no outcome, and today's clients go on as they do.
   Grant it only while requests wait, so that a venue with room refuses nothing. Share it as turns are shared, so that the quiet lose nothing. This is for P22, and for the first column of X37.
2. **A quicker move.** A login takes two round trips, and the second waits in the common queue. With a long election or slow links, no admission that we tried is enough without this.
3. **One record that rejects a range of expired IDs,** as in [184](184-shedding-without-folds.md). It is all that could help clients without a window, and it only lengthens the outage that they can bear.
