# 1592: What version 7 costs a plain order

**Problem.** The mends of version 7 add work to every fill and to every order that rests: the position limit, the stops that an order might take from, and an isolated pool's own margin.
They were to slow plain orders by no more than 2%.

**Method.** The core alone ran `peak.toml` on a rented machine, against release 0.6.0. The newer commit was f4486420a.

| How | Result |
|---|---|
| In turns, three runs each | 717, 885 and 860 ns a record before, and 1,004, 735 and 914 ns after. The host withheld up to 9.4 s of processor time in a run, so these show nothing |
| Side by side on a shortened workload, eight pairs | The newer took 1.05, 0.98, 1.11, 0.98, 0.97, 1.07, 1.07 and 1.05 times as long |

**What we know.** The median is 1.05 and the mean 1.03, so the limit is probably missed. The spread is larger than the effect. No profile has been taken, and we do not know which rule costs the time.

**Choice.** The mends stay, since each keeps a promise about money. A closer measurement [later found 1.5%](1810-the-deciding-thread-to-a-tenth-of-a-percent.md#what-version-7-costs).

**The whole venue.** `twice-the-peak.toml` then ran three times in turns, at 5408ca805, on a rented machine of 32 processors that also made the load. This includes the cost of [waiting for the spare witness](1680-admission-waits-for-the-spare-witness.md).

| | 0.6.0 | 5408ca805 |
|---|---|---|
| Shed | 29.2, 16.9 and 21.8% | 33.3, 19.9 and 22.3% |
| p99, ms | 680, 705 and 680 | 750, 651 and 721 |
| Longest wait, ms | 1,294, 1,004 and 971 | 1,212, 958 and 1,049 |
| Processor-seconds that the host withheld | 25, 5 and 27 | 123, 5 and 31 |
| Violations | 81 of `RISK_BEHIND`, in the second run | None |

The newer shed more in each pair, by less than the runs differ among themselves. Both miss the workload's marks.
