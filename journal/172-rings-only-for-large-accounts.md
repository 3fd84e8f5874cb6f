# 172: Rings only for large accounts, and sweeps read ahead by quantity

**Problem.** The new rules made the core 27% to 52% slower ([128](128-what-the-new-rules-cost.md)), and about half of that was the rings that let a mass cancel visit only what it cancels
([122](122-paying-for-requests.md)). Every order paid for them, while one request in a thousand used them. More threads did not win the time back ([170](170-four-threads-gain-two-fifths.md)).

**Method.** The builds [took turns](../experiments/core-turns) in one JVM on the workloads' tapes, and ended on the same chain. The machine was busy with other work. Each figure is one sitting's time as a share of that of `af3bdee`,
which took 888 to 1,016 ns a record at peak and 1,898 and 2,221 in the crash.

| Option | `peak.toml` | `crash.toml` | Verdict |
|---|---|---|---|
| Rings found through a grid of sessions and books, with sweeps read ahead, as in the staged core | 0.99; 0.98 | 0.92; 0.88 | No gain at peak, and 100 MB more |
| Rings only from an account's 128th order on | 0.88 | 0.91; 0.88 | |
| **That, with sweeps read ahead** | 0.94; 0.92 | 0.85 | Chosen |

One more sitting ran both workloads at once and was far slower for every build. It gave 0.94 and 0.74 for the second option, and 0.85 and 0.72 for the third.

**Rings.** A mass cancel for an account with fewer than 128 orders reads the account's index and looks at each order, as all did before 122. That is bounded, so the attack of 122 stays closed. A mass cancel on all books looks
twice for each book on which it finds something. The 128th order threads them all, and the account keeps its rings until it has no order left, so nobody can make the core thread them again and again for less than 128 orders each time.
We did not try other thresholds. 122 had judged this "two mechanisms for a tenth at best", which was about right; there is now nothing better to wait for.

**Sweeps.** Reading ahead used to fetch the first three orders at the best price for each taker. In a crash a taker meets about six, over four prices, and begins where the taker before it ended. Now the takers on one side of a book are added up,
and the book is followed for that quantity. We hoped for a fifth. It gave about 4% in a crash, and at peak nothing that we could tell from noise: as in [047](047-a-third-round-on-the-core.md), a miss that is moved into reading ahead costs nearly as much there.

**Conclusion.** The core takes 6% to 12% less time at peak, and about 15% less in a crash. That is roughly a third to a half of what the new rules cost.
