# 322: Proposing only what can close

## The problem

In `liquidations.toml`, played [in venue time](../experiments/liquidation-lag), seven liquidations in ten closed nothing. A book was "not empty" if it had one order near the mark, and then a sixteenth of those who waited were sent to it every 10 ms.
Each cost every replica a record, and the trader a notice.

## The change

The look counts the quantity near the mark, as far as anybody wants it. The role proposes no more than that, less what is on its way (`Takers`). Urgent accounts are not held back, since they can be deleveraged.

| `liquidations.toml` | Notices | That closed nothing | Most unhealthy at once | Unhealthy at 21 s | p99 until the first notice | p99 of the part in which it could have been closed |
|---|---|---|---|---|---|---|
| 0cf14c33 | 675,000 | 447,000 | 71,000 | 4,600 | 2.1 s | 0.34 s |
| With [321](321-risk-keeps-its-own-copy.md) | 750,000 | 524,000 | 72,000 | 5,800 | 2.0 s | 0.22 s |
| And this change | 249,000 | 29,000 | 73,000 | 6,500 | 6.3 s | 0.32 s |

"Could have been closed" means that an order rested near the mark, or the account was below half of its margin. The times and the counts of the unhealthy come from one account in 61. The busiest second had 52,000 closes.
In a third of `twice-the-peak.toml`, the notices fell from 150,000 to 58,000, and those two p99s went from 0.52 and 0.22 s to 1.5 and 0.06 s.

## It makes the benchmark's figure worse

`liquidation_lag_us` ends a wait at the account's next liquidation, even if that closes nothing. The useless proposals hid the real wait, which is for buyers: these workloads put more under than their books can take, and the rules allow
no deleveraging until an account is below half of its margin. **So `max_liquidation_lag_ms` is missed in both workloads, by more than before.**

One empty proposal for each account, as soon as it is unhealthy, would meet the mark. We did not do that, because it closes nothing sooner. Two honest ways remain. The mark could count only the time in which an account can be closed.
Or the rules could send a margin call, which traders would welcome, and which is a different thing to measure.

The change has a small real cost too. Proposals that were sent blindly caught some bids that came and went between two looks, so the last few thousand accounts are now closed a second or two later.
