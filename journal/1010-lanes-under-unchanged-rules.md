# 1010: Lanes under unchanged rules

## The problem

Every replica decides on one thread, which is what gives way in a crash. The goal was 2.2 times the speed of 908eb3d2, for at most a tenth more processor time. **Both are missed.**
The real core was split and given threads, with today's rules and chain. With four lanes it is **1.47 times as fast on the crash and 1.34 on the target, slower on one book, and takes three times the processor time.**
We had agreed that under 1.6 it would stay out, so it is [a patch](../experiments/lanes/README.md). No part of it showed a gain on one thread, and none is in the product.

[Journal 950](950-rules-for-a-core-in-lanes.md) had planned new rules, under which a check may be out of date. That needed marks from the sequencers, a new reference model, new attacks, and new words for two invariants of solvency.

## The census

We first counted, in today's core, how often a check that lags could differ from the real one. The window was the run of traders' records since the house's last, up to 2,048.

| % of the records | `crash.toml`, all 14.3 million | `target.toml`, the first 8 million |
|---|---|---|
| The house's own | 1.05 | 4.25 |
| The account has been touched in the window | 4.1 | 65.6 |
| It has not got its stakes to spare | 6.2 | 1.2 |
| Touched, and so not ample | 0.11 | 0.002 |
| Touched, and refused for margin or reduce-only | 0.045 | 0.006 |
| It has paid for meetings in the window | 0.057 | 0.12 |
| **In doubt** | **0.21** | **0.13** |

With a window of 192 records, 0.06 and 0.03 were in doubt. Busy accounts are rich, and poor ones are quiet, **in these workloads**. A venue whose makers quote at their limit would gain less or nothing.

| Option | Verdict |
|---|---|
| A check may be out of date, by the rules | Not built. It would spare the 0.2%, and batches could go on past a hard case |
| Guess, check and take back | [Lost before](171-guess-check-and-take-back.md), and needs an undo log in every stage |
| **A verdict counts only where the real check is sure to agree** | Chosen. No rule, record or version changes, every stored history is a test, and each replica cuts its own batches |

Journal 950 had put this option aside, since "rate limits, open interest and memory would still need new rules". That was wrong. Each has a bound that the books can test, and the peak of the holdings can be worked out afterwards, in order.

## The design

[Its page](../experiments/lanes/design.md) describes it. These choices were reasoned, and their rivals were not timed.

| Question | Choice, and what lost |
|---|---|
| Does a trial reserve? | No. It only keeps a budget, so a request in doubt simply ends the batch, and later trials are thrown away. The price is a second visit to each account |
| Is an order split in two? | No. The books own its row, and mail a copy with each fill. A lane peeks at the fields that never change. Snapshots and seals are as they were |
| How does a lane run the same code? | On an empty `State` of its own, whose account tables are attached to the real one's memory. Tables for each lane would have had to be merged in views and snapshots |
| Who numbers the clearing reports? | A scribe behind the lanes. The books cannot, since only a lane knows when a fill brings a shortfall and its report. The publisher runs too far behind for the house |
| What if a sweep meets an order with a tag? | The batch ends in the middle of the record, and the same loop goes on with the prompt ledger |
| May a lane move an index's block? | No, since the gap would be filled with another lane's. It abandons the old one, and the end of the batch fills the gaps |

## The figures

The timed process of `bench --core-only` ran on a quiet AMD machine with 32 processors, three times for each build, in turns. The host withheld under 0.2 s a run. The three tapes ran side by side, on ten processors each.
908eb3d2 recorded them, with only the first 30, 12 and 10 s of the fall. Every run ended on that build's chain. These are wall nanoseconds for a request.

| | 908eb3d2 | The patch, no lanes | Four lanes | Speed, by the medians | Processor time, before and with lanes |
|---|---|---|---|---|---|
| `crash.toml` | 1,492; 1,714; 1,430 | 1,635; 1,770; 1,748 | 1,012; 998; 1,108 | **1.47** | 1,997; 6,374 |
| `target.toml` | 1,558; 1,601; 1,391 | 1,515; 1,411; 1,472 | 1,108; 1,166; 1,211 | **1.34** | 2,191; 6,819 |
| 90% on one book | 1,506; 1,567; 1,483 | 1,664; 1,592; 1,465 | 1,697; 1,721; 1,786 | **0.88** | 2,133; 4,386 |

The middle column also has all else that has changed since 908eb3d2, such as leverage and attached stops. It is slower on the crash, and we did not find out which change does that.
On one book the makers' accounts have rings, which lanes do not take. On a shorter tape of it, 0.05% of the records went through batches. The census had missed this, since it did not count that tape.
**Where processors are short, lanes do harm.** On an overloaded machine, a cold tape of 660,000 requests took 3,859 to 8,029 with four lanes, and 1,544 to 1,637 without.

Each of the following was timed once, on the crash alone, and like runs differed by up to a fifth. So only the waits and the counts say much. The last two rows are from a longer tape on another host.

| Step | Wall | The core's thread waits | Records for a batch |
|---|---|---|---|
| No lanes | 1,416 | | |
| Every stage on one thread | 2,179, or 1.54 times | | |
| Pieces of 128: one lane; two; three; four | 1,809; 1,482; 1,328; 1,359 | 912; 540; 334; 302 | |
| Three lanes: pieces of 64; of 256 | 1,100; 1,977 | 177; 853 | |
| Three lanes, whose threads sleep after 20 µs; never | 1,843; 1,128 | 545; 248 | |
| Three lanes, with the compiler's usual inlining | 1,387 | 392 | |
| Four lanes, with pieces that grow from 24 to 96 and shrink again, and sleep after 500 µs | 992 | 99 | 350 |
| And the real check for a replace that the budget cannot pass | 950 | 90 | 449 |

## Where the time goes

These are nanoseconds for a record of the crash. The core's thread is split by a profile of about 1,300 samples from a run with pieces of 128. The waits, the total and the other stages are from the last run.

| Work | Here | The prototype, on the target |
|---|---|---|
| Matching, with about 50 for writing the mail | 380 | 192, with the next |
| Reading ahead for the books. Only 60 of it waits for memory | 190 | |
| The house. On the target it is about 250 | 135 | 31 |
| The rest: taking records in, posting, ending batches and waking | about 150 | |
| Waiting for the other stages | 90 | about 30 |
| **The core's thread** | **950** | **254** |
| All the lanes: trials 54%, settling 46% | 1,640 | |
| The scribe | 260 | |

So **the serial share is 0.6**, and no number of lanes can give more than about 1.7 times. All the stages together work for 2,750, or 1.9 times one thread. The rest of the processor time is the publisher, the compiler and spinning.
By the layouts, about ten more cache lines cross between processors for each record: 2.5 of the request, 0.6 of its verdict, 2.1 of entries and their route, 1.4 of the books' events, and 3.6 from the lanes to the scribe.
They go in bulk, and are not the main cost. All the stages on one thread took 2,179, so at most a fifth of the work comes from crossing.

**The prototype had 3.9 times because its books' thread was nearly four times as quick,** and not because it was better divided. Its pages had 64 prices and were never freed, it had no seals, and its liquidations were simplified.
Its forecast allowed for the product's style by multiplying its own times. But it had nothing for taking records in or for requests in place, and its ballast touched no memory. It ran on another kind of processor, so these ratios are rough.

## The next design

For 2.2 times, the core's thread must take 680. For a tenth more processor time, all the stages must together take about 1,700, and hardly spin. **Nothing below was built, and the gains are estimates.**

| Step | The core's thread | All work |
|---|---|---|
| Now | 950 | 2,750 |
| 1. Write the books lean, as in the prototype: pages of 64 prices that are freed at ticks, and fewer passes of reading ahead. The footprint's 650 bytes for an order must still bound a trader who scatters prices, which is the hard part | -250 | -250 |
| 2. Let the lanes read the stream themselves and send the books whole commands, so that those never hold or read a request | -70 | -40 |
| 3. Let a trial reserve at once, so that an order which simply rests is visited once. A batch that ends early releases what its later trials reserved | -30 | -550 |
| 4. Let the publisher join the events, and leave the scribe's sums to a lane | | -170 |
| Then | 600 | 1,740 |

Two lanes would then do, and be busy enough to need little spinning. The target would reach about 2.0, unless the lanes also settle a liquidation's counterparties. One book needs the rings moved out of the order's row, into the lanes.
**Do step 1 first, in the product, on one thread.** It gains there by itself if it works, and if it does not, lanes cannot reach the goal. The limit on processor time is the least likely to be met.

## How it was tested

- Without lanes, all the scenarios, the stored histories and a million generated records gave the chain of the commit before.
- With lanes, the real tapes end on the chain of one thread. `LanesTest` compares every record's chain, the order of its outputs and the last snapshot. A longer run had 8 million records of each of its three kinds, on one to eight lanes.
- The simulation passed 60 seeds with two lanes in every replica. **No cluster of processes has run with lanes.** The check without lanes came before the last two steps of the table above, and the simulation before the last.

We took 27 safeguards away, one at a time, and planted four races. At first the generated histories missed eight of the safeguards and two of the races, so eight stories and a third kind of traffic were added.
Each was then noticed, but for the allowance for rounding. We know of no history that needs it. Those that were noticed at first were not tried again on the last version.

## Wrong guesses

- **We expected the books' thread to take 0.45 of today's time.** We had added up the profile's lines for the books. But reading ahead costs by its steps more than by its lines, so the books alone keep three quarters of it, and the mail and the verdicts are new.
- We expected an order's lines to stay in the cache from its trial to its settling. On a crowded host they did not, and settling now reads ahead again.
- A table of each session's lane cost the core's thread a miss for each record. Each lane now keeps two bits for each session.
- A budget that was taken afresh for each order was unsound: a cancel that is settled in between can move an earlier order across the edge of a margin tier. It is now taken once.
- Two changes to the rules arrived while this was built, and each needed the lanes to follow: a deadline's check that wrote to the state, and a position limit for one account. A trial now checks that it has changed nothing, but a new *check* is caught only if a generated history reaches it.
