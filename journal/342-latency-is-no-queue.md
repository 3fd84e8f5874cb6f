# 342: Latency is no queue

**Problem.** On busy hosts the venue shed orders at half its capacity, and while its cores were a third idle. A simulated venue with 600 sessions and a capacity of 40,000 a second showed why
([O37](bugs/O37-long-round-trips-starved-the-venue.md)): a window of 100 ms shrinks with every round trip that takes longer, whether or not that is a queue.

| Added to each trip for 5 s, or the fault | Load | Refused before | After | Longest wait before, ms | After |
|---|---|---|---|---|---|
| 120 ms | 50% | 33,390 | 0 | 844 | 291 |
| 200 ms | 50% | 63,372 | 1,545 | 1,313 | 621 |
| 300 ms | 50% | 72,803 | 22,547 | 1,853 | 1,006 |
| 450 ms | 50% | 72,044 | 50,320 | 2,451 | 2,415 |
| 120 ms | 80% | 78,612 | 0 | 955 | 308 |
| An election of 600 ms | 80% | 4,083 | 0 | 738 | 738 |

The first five rows are the gain of `Latency` alone. The last is that of one more condition for `overloaded`: the backlog must have grown by a quarter. Sudden bursts to 90%, and stalls of up to 500 ms at 40%, refused nothing before either.

**The rule.** A queue keeps the venue working and gets shorter when windows shrink. So if trips stay too long while the venue's sequence advances 15% more slowly, they are latency. The sequence is used, and not the desk's own rate,
because that is what failed in [290](290-one-rule-of-admission.md): a desk that yields to another also gets less.

**What went wrong on the way.** Each of these made a desk take a real queue for latency.

| Case | Seen as | Remedy |
|---|---|---|
| Rejections are cheap, so the rate swings with their share | Waits of 8 s in a flood from clients with no window | While it sheds, a desk compares only with the rate in the calm. Ignoring such trips altogether left the collapse at 450 ms in place |
| A desk's own long cycles | 2.1 s | They are taken off the trip |
| A full link to the replicas, through which the sequence seems to advance in fits | 2.6 to 9 s on real processes, which no simulated test showed | The ping is taken off too. Afterwards 1.63 s, beside 1.58 s for the code without `Latency` |

**What is left.** From 200 ms on, clients are told to send less before the desk has found out, and keep to that for 2 s.

## The closes that were shed

`twice-the-peak.toml` had counted 54,202. We did not keep that run's records. A front end cannot shed a protected close, but the count includes `DeadlinePassed`, and that run's p99 was 6.8 s.
In all our runs since, closes were lost only where waits passed the 1.5 s of a deadline, or no risk replica was current. A close also had to find its session with nothing in flight, and a reserve of 256 that a shrinking window overdraws by itself.
It now has a second window.

## The window in an overload

`windowsCostTheVenueNoOrders` is back in its first form, which [290](290-one-rule-of-admission.md) had changed. Clients with windows lose orders after a burst because they leave a shorter backlog, so the remedy is a longer window.

| The window, ms | 250 | 265 | **275** | 285 | 300 |
|---|---|---|---|---|---|
| Accepted, against clients with none; 98% is asked | 97.6% | 99.0% | 99.3% | 99.7% | 99.9% |
| A slow risk replica's lag, ms; under 1,200 is asked | 988 | 975 | 1,123 | 1,097 | 1,327 |

So the value was chosen against these two tests. We also tried making overdue requests wait for the risk replica until they are 800 ms old. Trading then stopped for half a second at a time, and the lag was no shorter.
