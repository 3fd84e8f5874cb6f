# 1202: Why market data stayed behind

## The problem

Two workloads had left market data tens of seconds behind ([X39](bugs/X39-feeds-fall-behind-in-a-crash.md)), while no thread of the feeds seemed full.
`workloads/screens.toml` and `workloads/watched-makers.toml` are short forms of them, and [experiments/market-data/run](../experiments/market-data/run) shows who is late in a run.
The figures are from one virtual machine with 32 AMD processors, which also made the load.

## Forty subscribers to the busiest book: the load was late

| `watched-makers.toml`, one run each | p50, ms | p99, ms | Withheld, s |
|---|---|---|---|
| Before | 12,780 | 26,214 | 5 |
| The same venue, with the subscribers on eight threads of the load in place of one | 193 | 582 | 1 |
| With the changes below too | 330 | 705 | 5 |

The benchmark weighed such a subscriber by a constant, so one thread had to read over ten million messages a second. It now weighs it by the workload's rate.
In these runs the venue was beyond its capacity and shed a sixth of the orders, whose own p99 was 540 to 660 ms. The changes to the front end gain nothing here.

## Sixteen thousand screens: the venue was late

A front end reads at most 512 kB from a replica in one cycle. It also gave its subscribers more turns the longer its cycles were, up to 32. With thousands of conflated subscribers, each turn took long enough to earn the next.
Cycles of 30 ms then read 17 MB a second, of a feed several times that. So the work that could be conflated starved the work that could not, and the thread was late for everybody.

| Option | Verdict |
|---|---|
| Read more in each poll | The limit also protects clients' links from each other, and cycles would stay long |
| A thread that only reads, and hands the feed to the others | It would save each thread its own copy, but every book's state would cross threads. Not built |
| **Fewer turns when a cycle has taken in much** | Chosen (`CyclePace`). Conflated subscribers then get their levels less often, and nothing piles up |

These runs of `screens.toml` alternated between 259cbe535 and a43797104, which also has the change of the next section.

| Pair | p99 before, ms | p99 after, ms | Subscribers' delays over 2 s, before and after | Withheld, s |
|---|---|---|---|---|
| A first trial, on drafts of both | 24,773 | 121 | 2,447; 0 | 81; 12 |
| 1 | 22,675 | 151 | 2,299; 0 | 31; 19 |
| 2 | 506 | 102 | 2; 0 | 3; 2 |
| 3 | 586 | 57 | 0; 0 | 1; 1 |

So the old front end collapsed only when it was short of processor time, and the host withheld less from the new one in those pairs. It asked replicas for only 0.1 million messages, so the gain here is that of the turns.

**More threads were our wrong guess.** We also gave a front end that is sized for a crowd up to four, and credited the first trial partly to that. The rule had never applied, since this venue has three front ends of the default size.
Set by hand, four threads gave the old front end a p99 of 227 ms, and raised the orders' own from 42 to 76 ms, in one run. We took the rule out.

## Readers that fall behind together

This was found by reading. A busy book kept only its last 16 MB, which is under half a second. A reader that was further behind needed replays of its own, and a thread makes four million messages of those a second.
So ten readers of a book with 400,000 messages a second could never have caught up. A stream now keeps what a reader still waits for, for up to 10 s and within a sixteenth of the heap for each thread. `CatchingUpTest` shows that such a reader needs no replay.

## Telling who is late

The gauge `feeds_lag_ms` is the front end's own lag, and `feeds_messages_replayed` counts what it has asked for again. Readers that are late while both stand still are late by themselves.
