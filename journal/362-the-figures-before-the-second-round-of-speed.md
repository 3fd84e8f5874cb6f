# 362: The figures before the second round of speed

These were the current figures until the work in [360](360-the-whole-venue.md). Each row is one run on 32 processors of Zen 3, with every answer checked. The first four rows shared one machine, and the others another.
The rates are those of the phase with the highest rate. The share shed is of the whole run, and the times are of the measured phases, in ms.

| Workload | Code | Result | Offered | Executed | Shed | p50 | p99 | Worst wait | Liquidation's p99 | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `crash` | 315578b7 | Passed | 300,000 | 206,000 | 28% | 120 | 954 | 1,810 | 3,121 | 24 |
| `crash` | 315578b7 | Passed | 300,000 | 195,000 | 32% | 150 | 934 | 1,983 | 5,144 | 37 |
| `crash` | a8213a42 | **Failed**: 3 late outcomes | 300,000 | 107,000 | 58% | 299 | 1,221 | 2,392 | | 191 |
| `crash` | a8213a42 | **Not shown**: the load was late | 300,000 | 137,000 | 49% | 224 | 922 | 2,073 | | 11 |
| `crash` | b693ba88 | **Failed**: 14,229 late, and risk behind | 300,000 | 91,000 | 63% | 7 | 1,524 | 2,867 | 6,222 | 42 |
| `crash` | 3b7a5998 | **Failed**: 182,909 late, and risk behind | 300,000 | 51,000 | 75% | 22 | 2,376 | 27,263 | 4,795 | 351 |
| `crash` | a8213a42 | **Failed**: 512 late outcomes, and risk behind | 300,000 | 110,000 | 57% | 326 | 2,638 | 3,899 | | 66 |
| `cascade` | b693ba88 | **Failed**: 241,812 late, and risk behind | 320,000 | 21,000 | 61% | 23 | 4,227 | 19,530 | 3,523 | 256 |
| `failover` | b693ba88 | Passed | 300,000 | 300,000 | 0 | 17 | 256 | 950 | | 5 |
| `twice-the-peak` | 3b7a5998 | **Failed**: 256,349 late; feeds, drop copy and risk behind; every mark missed; 54,202 closes shed | 600,000 | 117,000 | 70% | 1,270 | 6,849 | 17,564 | 4,458 | 260 |
| `makers` | 3b7a5998 | **Missed** every mark, and kept the promises | 1,500,000 | 454,000 | 55% | 4 | 922 | 1,114 | | 163 |
| `liquidations` | 3b7a5998 | **Failed**: 40,564 late; 49 clients gave up; every replica was too far behind at the end to give its hash | 100,000 | 22,000 | 61% | 28 | 29,360 | 36,176 | 33,519 | 0 |

An order that the client library refuses counts as shed and answered at once, so a low p50 means little where much is shed.

In `failover`, the worst wait was 291 ms when the leader was killed, 638 ms when it was paused, 418 ms when it was cut off and 196 ms when it handed over. The targets of 100 and 300 ms are missed.
The load's own lateness was 166 ms at p99 in that run, and is part of these figures.

`flood.toml` offers 600,000 calm requests a second. At e582612d the venue executed 428,000, 353,000 and 412,000 of them in three runs. Two passed, and one had five late outcomes ([journal/290](290-one-rule-of-admission.md)).

`peak`, `storm`, `outage`, `divergence`, `catchup`, `million` and `target` have no figures for that code. [Journal 275](275-the-figures-of-the-first-release.md) has those of release 0.2.0.
