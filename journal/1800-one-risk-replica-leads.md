# 1800: One risk replica leads, and all read ahead of their cores

## The problem

Every risk replica proposed every liquidation. One that was behind proposed what had long been done, and those records put it further behind. On a tape of the target with replicas that are 0.3, 1.5 and 3 s behind, the core ignored a fifth of all records in the worst seconds.

## The rig

[late-risk](../experiments/late-risk) plays the first 15 s of the target's fall in venue time. Each replica has the real liquidator and a core of its own that gets the records late. A run is deterministic, so each was made once.
The lags are fixed, so it shows what lag costs, and not how that cost makes more lag.

It showed a second kind of waste. A replica that had been 250 ms behind for a second took every account in distress for bankrupt. Half of its proposals then acted and closed nothing, and those are dearer than ignored ones. We call them *empty*.

## Options

| Option | Verdict |
|---|---|
| A replica that is over 1.25 s behind proposes nothing while the core finds another prompt | It saved 9% on the late tape. It saves nothing among prompt replicas or when all are behind, and learns of a death a second late. Not kept |
| Replicas go by each other's attestations | Not built. Those say how far a core has got, and not that its proposals reach the sequence |
| Each keeps back only the proposals that another has made | [1421](1421-duplicate-proposals.md) saved 15% so, since each replica gives the same bids to other accounts |
| The core accepts a proposal whatever its count | Not built. A repeated proposal would then act, and be empty |
| **One leads, and each leaves an account alone while a proposal for it lies ahead** | Chosen |

1421 turned a leader down for two reasons. A death would cost a heartbeat of 250 ms, and a leader that beats but proposes wrongly would silence the rest.
So a leader beats with every look, and the others read that at the head of the stream, however far behind their cores are. And they are never silent: they go on at 500 proposals a second, with the longest waits first.

The two halves need each other. Without the second, a replica that takes over repeats all that the leader did within its lag, so the lead could not move freely. With it, three replicas whose lags swing between 20 and 220 ms change the lead about once a second, and 0.02% of the records are ignored.

For the empty proposals, a replica that is behind now reads the price reports ahead too, and fears only what the worst of them allows. It does not put those prices into its copy, although that would find accounts sooner. Nobody has checked them, and a false one could then hide an account.

## Figures

Shares are of all records, over the 15 s and in the worst second. A wait lasts from when an account falls below maintenance until some of it is first closed, in a sample of one account in 61. The last column adds up all the time that the sample spent below maintenance.

| Lags, ms | | Ignored, % | With the empty, % | Mean wait, ms | p99 | Seconds below |
|---|---|---|---|---|---|---|
| 20, 30, 40 | Before | 4.1; 9.7 | 5.0; 10.4 | 1,386 | 2,240 | 7,537 |
| | The lead alone | 0.02; 0.03 | 0.4; 0.7 | 1,435 | 2,300 | 7,694 |
| | All, with short promises | 0.01; 0.03 | 0.4; 0.8 | 1,386 | 2,160 | 7,442 |
| 300, 1,500, 3,000 | Before | 11.7; 20.8 | 14.9; 25.6 | 1,437 | 2,540 | 7,842 |
| | The lead alone | 0.2; 0.4 | 4.0; 8.6 | 1,433 | 2,520 | 7,940 |
| | And the prices ahead | 0.2; 0.3 | 0.6; 1.2 | 1,671 | 2,520 | 8,140 |
| | **All** | 0.2; 0.3 | 0.5; 0.9 | 1,658 | 2,420 | 8,334 |
| | All, with short promises | 0.2; 0.3 | 0.8; 1.9 | 1,596 | 2,420 | 8,245 |
| 1,200, 2,000, 3,000 | Before | 11.6; 26.2 | 12.5; 26.5 | 2,060 | 3,280 | 6,241 |
| | The lead alone | 0.5; 1.8 | 1.3; 4.0 | 2,114 | 3,380 | 6,263 |
| | And the prices ahead | 0.3; 1.5 | 0.8; 2.1 | 2,018 | 3,300 | 6,855 |
| | **All** | 0.4; 1.7 | 0.8; 2.3 | 2,039 | 3,300 | 6,781 |
| | All, with short promises | 0.4; 2.1 | 1.0; 3.6 | 2,097 | 3,300 | 6,318 |
| 20, 300, 1,500, and the first dies after 8 s | All, with short promises | 0.1; 0.2 | 0.7; 1.2 | 1,509 | 2,440 | 7,911 |

"All" adds that the leader searches for distress twice as often, and the others a third less often. Three replicas had searched at different moments, so one alone was 60 ms later.

"Short promises" offered a book's orders anew after 60 ms, where a late replica offers them once in all its lag. That gained 60 ms at a lag of 0.3 s. At 1.2 s it lost, since each empty proposal holds its account up for a whole lag, so it was not kept.

**The prices ahead cost time while the quickest replica is 0.3 s behind.** The mean wait grows by 220 ms and the time below maintenance by 6%, though p99 falls by 120 ms. The empty proposals had caught some bids by chance, at up to 58,000 records a second in just the seconds that are overloaded.

**The benchmark's figure gets worse while every replica is behind.** It ends a wait at the first notice, even one that closes nothing. On the late tape its median was 0.66 s before, and is now 1.8 s, beside the 1.6 s that it always was with prompt replicas.
The mark of 1 s stays out of reach for the reason in [650](650-liquidation-waits-for-bids.md): the target has no backstop, so accounts wait for bids until they are below half.

## What it gains

A witness's deciding thread played the late tape as it is with and without reading ahead, in turns of 100 ms. That was at df9beba37, on a machine of 32 processors that ran four other tapes beside it.

| Run | 13 s of the fall, ms without and with | Seconds 9 to 13 | Seconds that the host withheld |
|---|---|---|---|
| 1 | 13,852; 12,758 | 5,355; 4,581 | 61 |
| 2 | 12,537; 11,187 | 5,083; 4,291 | 5 |
| 3 | 13,150; 12,073 | 5,080; 4,332 | 1 |

That is 8 to 11% of the fall, and 15% of its dearest seconds. The tapes with prompt replicas, and with all of them behind, were not timed.

## On separate machines

One run of the target with the lead alone made 0.55 million proposals, where the run before had made 1.28 million. The slowest replica, which was 2 to 3 s behind, made 33,000 of them. Reading ahead took about a hundredth of a processor, on the role's thread.
The hosts differed, and liquidation's p99 was 4.8 s against 3.4. The rig shows no such loss, and we did not find its cause.

On four processors, a small venue of real processes had one of its two risk replicas killed in a fall, twice. The other went on, and the checker found no violation. Its median wait was 1.6 s, against 1.7 s in a run without the fault.

## Wrong guesses

- We took the leader's limit of 96,000 proposals a second for the cause of the lost 60 ms. Half as many again gained 20 ms at p99, and nothing in the mean. Offering each book half as much again as it held gained 20 ms, and reading the books every 20 ms gained 40.
- A replica that took the lead first said so with its next look. When two took over from a dead leader, both proposed for those 20 ms, which made 2,000 duplicates.
