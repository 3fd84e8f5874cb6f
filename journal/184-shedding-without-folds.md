# 184: One small record for each shed order, and no folds

**Problem.** Only the sequence may reject an order, because a copy of it may be on its way through another front end. So an order that a front end
cannot admit in time must still be sequenced. In the first design it was sequenced whole and rejected for its deadline, and twelve seconds of overload
became waits of 14 s ([152](152-the-first-design-on-the-new-workloads.md)). The second design asked for *folds*: one record that rejects a range of a
session's IDs. It also asked us to measure what they save first, since two requests in five are cancels, and a cancel ends a range.

**Options.**

| | |
|---|---|
| The late order | As before. It is rejected only once its deadline has passed, and costs allowance |
| `Shed` | A request of 16 bytes under the order's own ID. Numbering treats it as any other, and the core touches only the session |
| A fold | One record for each run of shed orders. Each ID still needs a numbered response of its own |
| A fold with cancels | The same, and it takes in the cancels of orders that were themselves shed |

**Method.** [experiments/folds](../experiments/folds/run.sh) plays the real generator through a model of the front ends, which has a queue for each session, fair turns up
to a capacity, and shedding after a second. It writes the same decisions to one log for each option, and times the real numbering and core on each. The
prototype fold checks and clips nothing, and the core's output goes nowhere, both of which flatter it. The counts are exact. The times are from an EPYC
that was very busy with other work, where the same log took up to five times as long in one round as in another, so we give the best of three to six rounds.

What one request costs, in two million of one kind:

| | Bytes of log | Numbering, ns | Core, ns |
|---|---|---|---|
| A real request of `flood.toml` | 61 | 92 | 1,056 |
| A late order | 74 | 108 | 405 |
| A cancel of an order that is not there | 43 | 84 | 280 |
| `Shed` | 35 | 77 | 131 |
| In a fold of 2 | 20 | 35 | 58 |
| In a fold of 4 | 10 | 18 | 41 |
| In a fold of 64 | 1 | 2 | 22 |

What comes of that in the traffic. The flood is 600,000 requests a second for 12 s. The outage is 4 s at 300,000, and the 2 s after it. Once a session's oldest
request has waited a second, the model sheds either what is that old, or the session's whole queue, which gives the longest runs.

| Traffic; capacity; what is shed | Shed | Mean run, without and with cancels | Records for a request: `Shed`, fold, with cancels | Core, ns a request: late order, `Shed`, fold, with cancels |
|---|---|---|---|---|
| Flood; 400,000; the old | 18% | 2.2, 8.1 | 0.97, 0.87, 0.72 | 834, 924, 885, 780 |
| Flood; 400,000; the queue | 19% | 2.6, 67 | 0.98, 0.86, 0.68 | 881, 755, 631, 647 |
| Flood; 300,000; the queue | 29% | 2.6, 44 | 0.97, 0.79, 0.52 | 775, 628, 679, 678 |
| Outage; 400,000; the old | 34% | 2.2, 5.2 | 1.00, 0.81, 0.61 | 725, 610, 617, 707 |
| Outage; 400,000; the queue | 40% | 2.3, 7.2 | 1.00, 0.77, 0.50 | 679, 521, 474, 550 |

**Choice: `Shed`.** A fold can halve the number of records, but the records that it removes are the cheapest. On the core's thread the folds came out between 16% better and
16% worse than `Shed`, which is mostly the machine's noise; from the first table we would expect 2 to 16% better. The best case that we saw saves 145 ns in each of five cores and 20 ns in
each of three sequencers, or 0.8 µs a request. A front end must still read each request and write each response, and a bare socket alone costs 13 µs for that, at one message a call. So end to end a fold would
gain 6% at the very most, and about 2% at the 42 to 48 µs that the venue really spent on a request under overload (reasoned; we did not run a cluster with folds). It would also save
7 to 39% of the log's bytes, which were not the limit in any run.

For that, numbering would have to clip ranges, one record would have many outcomes, and the checker, the oracle and the audit would all lose the rule that a request is a record. To get
the longer runs, a front end would have to remember which of a session's orders it had shed, and the promise that a cancel is never shed would have an exception.

**What it costs the trader.** Nothing. A `Shed` needs no allowance and uses none. Had it cost a unit, as a late order does, an outage's backlog would arrive at one instant of venue time, use up the
session's burst, and have its fresh orders refused for the venue's own fault (reasoned). A free request must not be a way around the rate limit, so a front end counts a `Shed` that a client sends as waste.

**Wrong guesses.** That a late order was nearly free already. It costs three times what a `Shed` does, probably because the core reads ahead for its book and account before it looks at the deadline. And that
cancels would leave nothing to fold: 65 to 96% of the cancels among shed orders name an order that was itself shed. The runs are long enough, and it is the saving for each ID that is small.

**Not explained.** In the first row `Shed` was no cheaper than late orders, in both of two sittings. The core does not read ahead for a `Shed`'s session, which may be why.
