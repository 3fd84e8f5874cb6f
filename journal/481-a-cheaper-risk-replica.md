# 481: A cheaper risk replica, and waiting for the slower one

## The problem

On [separate machines](480-the-target-on-separate-machines.md) the venue shed while its witnesses had no backlog, because admission waited for the risk replicas. Their deciding thread spent 6 to 13% on reading prices and depths, and 5% on reading changes.
Young collections stopped it for up to 14% of a second while many accounts were in distress. Also, the slower of the two fell ever further behind, which failed `crash.toml` on one machine ([C2](bugs/C2-risk-replicas-fall-behind.md)).

## What each change gained

| Change | By itself |
|---|---|
| A book's depth is added up by levels and not by orders | Nothing that we could see. A look checks the seal of every row that it reads, and a page of levels is four times as long as an order |
| That, with the look's rows trusted | The look took 237 ms of the thread instead of 530, in 22 s at 250,000 a second. The thread then took 1.09 times a witness's, from 1.12. One profiled run each, on a busy machine |
| An account keeps its place in the queue of reviews, instead of getting a new object | Not measured apart. Collections still take 10 to 25 ms, so it is not enough |
| The warm-up freezes a state, so that the first snapshot does not discard the compiled core | Not enough: `Table.takeCare` still left compiled code at the first snapshot |
| With a long backlog, and on a replica that no order waits for, the publisher is woken for every fourth batch | Not measured apart. Waking took 3 to 4% of the thread before |

All but the second ran against 0.3.0 in turns on separate machines, three times each, when only a long backlog spared wakings. They executed 431,000 to 460,000 a second, against 377,000 to 469,000. **That shows no gain.**
[liquidation-lag](../experiments/liquidation-lag) gave the same waits before and after: 539 and 519 ms at the median, and 2,519 at p99. Its times for the looks did not differ, and we do not know why.

Depth now leaves out what icebergs hide, except for the first order. Such a book is offered fewer liquidations at a time.

We did not build one more idea, which was to read a maker's changed positions once in 100 ms. Those rows would be cold by then, and we reckon the gain at 1%.

## Waiting for the slower one

| Rule | For | Against |
|---|---|---|
| Only the faster counts, as in 0.3.0 | Sheds least | The other falls behind without bound. If the faster is then lost, nobody ranks counterparties or answers for accounts |
| [The slower counts until it is 2.5 s behind](../experiments/slower-risk) | Simple | It never gets that far behind, since the venue waits for it. So one sick machine sets the pace |
| **The slower counts while that costs at most a third of the pace** | Equal machines stay together, and a sick one is given up | It sheds more than the first |

We took the third, because a replica that is within 2 s is a promise, and the rate is only a goal. **It is bought by shedding.** In `target.toml` the venue executed about 420,000 a second for 15 s while the faster risk replica had no backlog.
In `twice-the-peak.toml` it executed 500,000 for 6 s in the same way. No risk replica was 2 s behind in any of the five runs on separate machines. [482](482-figures-of-0-4-0-on-one-machine.md) has the runs on one.
**There it is only a partial mend:** two runs of three still had one 2.2 and 2.6 s behind, where 0.3.0 had 3.9 and 8.0.

The first form judged a replica only by its last 2 s. One that suddenly ran at a third of the speed then made orders wait 564 ms, where `SlowRiskTest` allows 50. So it is also given up if it makes under two fifths of the other's progress in 400 ms.
