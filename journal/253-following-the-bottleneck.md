# 253: Following the bottleneck

## The problem

The leaner core, the new search for endangered accounts and the one rule of admission each gained in their own measurements. Together, on a Zen 3 machine, they executed less of `crash.toml` than a8213a42: 91,000 a second against 110,000, in one run each.
[performance.md](../docs/performance.md) has those runs. **The goal is missed, and this entry ends without a fix.**

Before that work, at c02a477d and on another machine, `twice-the-peak` executed 106,000 a second and `makers` 243,000. `peak` passed, with a p99 of 98 ms and 0.33% shed.
`failover` failed twice. At 0b7ad383 a wiped sequencer never finished its fetch (D35), which also struck both runs of `twice-the-peak` before its fix. At 3bf241c2 it had 12,212 late outcomes, while the host withheld 485 s.

## The profile

This is [7 s of the fall](../experiments/venue-profile) of a shortened `crash.toml`, at b693ba88 with the change that is described below. The venue executed 62,000 requests a second, and the host withheld 100 s.

| | Processors |
|---|---|
| Front ends for orders | 7.7 |
| The load | 5.8 |
| The three witnesses' deciding threads | 2.78 |
| Of that, reading ahead | 1.55 |
| Of that, listing the largest holders | 0.30 |
| Of that, balances, margins and the roll call itself | About 0.2 |
| The two risk replicas' deciding threads | 1.82 |
| Compilers | 1.2 |
| Idle | 7.6 |

So a witness spent 15 µs on each executed request, and 8 of them on reading ahead. The core alone takes under 2 µs on a faster machine. The sequencers, the roles and the archive were at most about a third busy.
We suspect that the core reads far ahead for orders that are then shed. A tape of the core alone has no shed orders, so it would not show that.

## What failed

Under overload the whole sequence is late, so a risk replica counts itself as behind. It then looks less, names the largest holders and calls the roll. The last two cost every replica, which adds to the overload.
With a million accounts, a list of one side's largest holders visits them all, and there are hundreds of sides. We think that this is what stopped `liquidations.toml` for 30 s, but that run was not profiled, and its cores were behind even before the fall.

[One change](../experiments/risk-looks/bear-more-lag.patch), which applies to b693ba88, let a replica act as current up to a lag of 1.2 s, and called the roll at a third of the pace.
The replicas fell further behind than that all the same, liquidation's p99 was 6.9 s, and two cases of `RiskBehindTest` failed. We dropped it.

## Wrong guesses

- That figures in venue time would carry over. There the core is never late, so liquidation's p99 was 252 ms ([251](251-risk-keeps-up-by-doing-less.md)). On the overloaded venue it was 4.5 s.
- That the output would be the next limit ([252](252-the-output-of-a-crash.md)). The venue never got that far.
- That the parts could be measured apart until near the end. The first run of them all together came too late to act on.

## What to try next

1. Bound what the core reads ahead, and measure it on the whole venue under overload.
2. Keep the holders of each side, so that no record visits every account.
3. Give roll calls a fixed share of the core, whatever the number of accounts.
