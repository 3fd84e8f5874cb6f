# 511: A risk role without garbage

## The problem

Risk replicas gave way before the witnesses ([480](480-the-target-on-separate-machines.md)), and [481](481-a-cheaper-risk-replica.md) had no way to time one change by itself. So we first wrote [risk-costs](../experiments/risk-costs).
On the target's tape the role needed 1.3 processors, and its garbage stopped the whole replica for 11% of the time. Every object there takes at least 64 bytes, and each collection also visited the queues of 80,000 accounts in distress.

The roofline is memory. A change must touch two cache lines, and 900,000 changes a second at 15 ns a line, with their misses overlapped, are 0.03 of a processor. One pass a second over a million accounts is about as much. We are still several times above that.

## The role's thread

The tapes are the first 30 s of the fall of `crash.toml`, and the first 20 s of that of `target.toml`. The figures are processors in the worst 5 s, in which the target has 50,000 proposals a second on its tape.
Each is one run on a very busy Zen 5 machine, where the same code varied by a fifth. So only the first step, and the whole, are beyond doubt.

| Step | `crash` | `target` |
|---|---|---|
| Before | 0.95 | 1.30 |
| No objects in queues, margins estimated in floating point, a hash table of positions for each account, and rankings sorted on demand. These were one rewrite | 0.37 to 0.48 | 0.70 to 0.76 |
| A cushion: a healthy account is judged again only when its changes could have used half of its distance | 0.35 | 1.09 |
| Rows in line with the cache, and longer rests between passes | 0.25 to 0.31 | 0.77 |
| Only accounts of the wanted sign are scored, and unused rankings are never put in order | Not run | 0.55 |

Collections fell from 115 ms a second to under 10, and to none once the pools have grown. The first tens of thousands of accounts in distress still cost a few pauses of 10 to 20 ms.
In a whole venue on Zen 3 the role takes 0.30 in `crash.toml`, from 0.65 at a lower rate. On separate machines it took 0.62 in the worst 10 s of the target and 0.35 afterwards, before the last step.

**The cushion made the target dearer at first.** Judging busy accounts had been what made passes rest. Without that they ran every 10 ms, and each looked through the limits of a million accounts, which nothing counted.

## The deciding thread

| Change | By itself |
|---|---|
| The core notes the row that has changed, and notes no spot order that holds no cash | 1,738 → 1,617 ns a record, in turns. A witness took 1,451 and 1,447. Reading changes is 3% of the thread, from 8% |
| Prices are read every 10 to 40 ms, by what they cost | Looks take 0.005 to 0.01 of a processor, from 0.02 to 0.03. Counting depths had been 8% of the thread in a starved `crash.toml` |
| Stamps for the archive are kept for each block, and not each record | Not timed. It had been 0.8% of a profile |
| Fetching the cash rows of 64 changes together | Nothing. Taken out again |

## What it costs

Bids now lie for up to 40 ms before risk sees them. In [liquidation-lag](../experiments/liquidation-lag) on `liquidations.toml`, the part of a wait in which some bid was near the mark rose from 0.2 to 4.3 s at p99, since all who wait count each such moment.
The whole wait did not change: 1,519 and 1,539 ms at the median, and 6.6 and 6.1 s at p99. It is set by how many bids come ([322](322-proposing-only-what-can-close.md)), so **`max_liquidation_lag_ms` is still missed.**

Positions lie on the heap now, for its huge pages, and take about 60 bytes each instead of 48.
