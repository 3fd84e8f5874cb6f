# 482: Figures of 0.4.0 on one machine

Version 4 must not slow the plain order, and must arrive by a live upgrade. These are the runs that measured this, the failures too.

Each ran on a virtual machine with 32 processors (Zen 3) that ran nothing but the venue and its load. Its host has other tenants.
"Withheld" is the processor time that the host kept back, as the benchmark reports it. With a star, it is the host's own count over the whole command.
A workload's name stands for `experiments/venue-profile/profile.py workloads/NAME`. Release 0.3.0 is 7966e9ff.

## Against 0.3.0

| Commit | Command | Verdict | Figures | Withheld |
|---|---|---|---|---|
| 0.3.0 | `peak.toml` | Passed | 299,989/s executed, none shed, p99 60 ms, worst 204 ms, 58.6 µs a request | 3 s |
| e6f8b9ce | `peak.toml` | Passed | 299,989/s executed, none shed, p99 55 ms, worst 122 ms, 58.0 µs a request | 1 s |
| 0.3.0 | `failover.toml` | Passed | 300,019/s executed, none shed, p99 147 ms (59 between faults). Worst waits: leader killed 226 ms, paused 422, isolated 334, transferred 61; follower wiped 83; gateway killed 1,046 | 11 s |
| ae1f0b60 | `crash.toml` | **Failed**: 66 `RISK_BEHIND`, 24 `LOAD_LATE` | 224,273/s executed, 22.75% shed, p99 1,524 ms, worst 2,342 ms | 21 s |
| 0.3.0 | `crash.toml` | **Failed**: 66 `RISK_BEHIND`, 2 `LATE_OUTCOME` | 215,823/s executed, 25.25% shed, p99 1,229 ms, worst 2,146 ms, 102.1 µs a request. risk-2 was 3.9 s behind | 30 s |
| ec0d63de | `crash.toml` | **Not shown**: 5 `LOAD_LATE` | 230,015/s executed, 21.06% shed, p99 1,286 ms, worst 2,113 ms, 94.7 µs a request | 62 s |
| 0.3.0 | `crash.toml` | **Failed**: 327 `RISK_BEHIND`, 60 `LATE_OUTCOME` | 156,117/s executed, 44.23% shed, p99 2,327 ms, worst 3,997 ms, 97.1 µs a request. risk-2 was 8.0 s behind | 205 s |
| 718dc2c5 | `crash.toml` | **Failed**: 26 `RISK_BEHIND`, 2 `LATE_OUTCOME` | 198,251/s executed, 30.55% shed, p99 1,491 ms, worst 2,490 ms, 107.7 µs a request. risk-1 was 2.6 s behind | 99 s |
| 718dc2c5 | `crash.toml` | **Failed**: 13 `RISK_BEHIND`, 2,577 `LATE_OUTCOME` | 198,235/s executed, 30.54% shed, p99 1,425 ms, worst 2,801 ms, 106.9 µs a request. risk-1 was 2.2 s behind | 124 s |

The one pair of runs at peak is within 5%. The crash's runs do not settle that, because the host withheld so much, and so unevenly. Their executed rates are those of the busiest phase.
The new build executed more than 0.3.0 in each comparison, but its time a request was 7% lower in the first and 10 to 11% higher in the second.
No run of the crash passed. 7ffe3de7 was meant to end `RISK_BEHIND`, which came back in two of the three runs after it.

## The upgrade at peak

| Commit | Command | Verdict | Figures | Withheld |
|---|---|---|---|---|
| e6f8b9ce | `testing/upgrade/run 0.3.0 workloads/release-at-peak.toml` | **Failed**, and unchecked | 203,976/s executed of 300,000, 64.3 million shed, p99 34 s, worst 39.8 s | 5,364 s* |

In the first roll the risk replicas took 35 and 25 s to catch up, and the witnesses 67, 57 and 49 s. The seventh node of 17 was done at 257 s, after the activation and the way back had fallen due.
The last roll ended at 817 s, when the load had long stopped. The run was cut off at 885 s, while its record was being checked, so it does not say whether the answers were right.
The host withheld nearly a fifth of the machine, against at most 21 s in each of the next four runs. One run cannot separate that from a fault of the product. It was not repeated.

## The new features

| Commit | Command | Verdict | Figures | Withheld |
|---|---|---|---|---|
| ade83429 | `stops.toml` | Passed | 0.78% shed, p99 565 ms, worst 1,114 ms; the trigger's worst second had a p99 of 897 ms | 4 s |
| e6f8b9ce | `stops.toml` | Passed | 1.12% shed, p99 557 ms, worst 991 ms; that second 758 ms | 17 s |
| ec0d63de | `stops.toml` | Passed | None shed, p99 109 ms, worst 238 ms; that second 223 ms | 2 s |
| e6f8b9ce | `auction.toml` | Passed | None shed, p99 151 ms (79, 250 and 75 by phase), worst 415 ms | 6 s |
| ade83429 | An auction at 20,000/s, the leader and a witness killed | Passed | Worst wait 90 ms | Not noted |
| ae1f0b60 | `amendment.toml` | Passed | None shed; p99 44 ms before, and 92 and 229 ms in the amended phases; worst 350 ms. The load's own lateness had a p99 of 145 ms | 3 s |
| ae1f0b60 | 8,000/s, half tagged, with amendments and three kills | Passed | Worst wait 157 ms | Not noted |
| ec0d63de | `./meridian bench experiments/quotes/by-quotes.toml` | Passed | 29,910 quotes/s of ten orders, p99 6.0 ms, 361.3 µs a quote. Processors: orders 1.28, sequencers 2.51, matching 2.58, risk 1.84, load 1.02 | 1 s |
| ec0d63de | `./meridian bench experiments/quotes/by-replaces.toml` | Passed | 300,014 replaces/s, p99 5.6 ms, 37.8 µs a replace. Processors: orders 2.40, sequencers 2.39, matching 2.19, risk 1.80, load 2.23 | 1 s |
| ade83429 | `frontend/web/measure` | Passed | The web front end adds 0.44 ms at the median and 0.72 ms at p99 | 34 s* |
| 718dc2c5 | `experiments/fix-orders/run.sh '16 10000 10' '1 100 10' '16 10000 10' '16 50000 10'` | **Unfinished** | Median, p99 and worst: 6.8, 111 and 178 ms; 2.7, 6.7 and 34 ms; 2.9, 6.8 and 23 ms. The step of 50,000/s had printed nothing when the whole was cut off at 110 s | 80 s* |

"Passed" is the verdict of the run's checks. It does not mean that p99 stayed within 100 ms: it did not while stops triggered, the auction uncrossed or ticks changed.

## Two sites on the one machine

| Commit | Command | Verdict | Figures | Withheld |
|---|---|---|---|---|
| ae1f0b60 | `testing/standby/drill` | Passed | The moves' longest waits were 480 and 471 ms; reopened after 3.8 s | Not noted |
| ae1f0b60 | `testing/standby/lag workloads/peak.toml` | **Failed** | 14% shed, p99 5.5 s; the standby was behind by 65 ms at the median, 1,174 at p99 and 1,548 at worst | 94 s* |
| ae1f0b60 | The same at 100,000/s with 20,000 sessions, and `MOVE_AT=5000000` | **Failed** | None shed, worst wait 6.4 s; behind by 45, 150 and 352 ms | 131 s* |
| ec0d63de | That move, with 100 measured seconds and `FRONT_ENDS=2` | **The benchmark failed**: 1 `REQUEST_INVENTED` and 1 `MISSING_RESPONSE`, both of session 99. The script exited with 0 | None shed, p99 426 ms, worst wait 729 ms; behind by 43, 140 and 421 ms | 4 s |

Session 99 is the one through which the script orders the move. The benchmark has no recording of it, so `StandbyLag` expects exactly those two violations.
