# 1592: What version 7 costs a plain order

**Problem.** The mends of version 7 add work to every fill and to every order that rests: the position limit, the stops that an order might take from, and an isolated pool's own margin.
They were to slow plain orders by no more than 2%.

**Method.** The core alone ran `peak.toml` on a rented machine, against release 0.6.0. The newer commit was f4486420a.

| How | Result |
|---|---|
| In turns, three runs each | 717, 885 and 860 ns a record before, and 1,004, 735 and 914 ns after. The host withheld up to 9.4 s of processor time in a run, so these show nothing |
| Side by side on a shortened workload, eight pairs | The newer took 1.05, 0.98, 1.11, 0.98, 0.97, 1.07, 1.07 and 1.05 times as long |

**What we know.** The median is 1.05 and the mean 1.03, so the limit is probably missed. The spread is larger than the effect. No profile has been taken, and we do not know which rule costs the time.

**Choice.** The mends stay, since each keeps a promise about money. The cost is to be located when the core is next profiled.
