# 514: The crash on one machine

These are whole runs of `./meridian bench`, in this order, on 32 virtual processors of Zen 3 that also made the load. Each run's check was held back until the last had traded. Every answer was checked, and none was wrong, lost or repeated.
The rates are those of the fastest phase. For a8213a42 they are what was offered less what was shed. Times are in ms.

| Workload | Code | Result | Executed | Shed in that phase | p50 | p99 | Worst wait | The host withheld, s |
|---|---|---|---|---|---|---|---|---|
| `crash` | a8213a42 | **Failed**: 319 late outcomes, risk behind 4 times | 86,000 | 9,619,090 | 336 | 2,195 | 3,588 | 168 |
| `crash` | dd5c5995 | **Failed**: 2,317 late outcomes, risk behind 4 times | 222,000 | 3,512,367 | 334 | 1,442 | 2,752 | 179 |
| `crash` | a8213a42 | **Failed**: 298 late outcomes, risk behind 7 times | 94,000 | 9,283,823 | 305 | 1,278 | 2,637 | 71 |
| `crash` | dd5c5995 | **Failed**: 24 late outcomes | 276,000 | 1,073,493 | 113 | 1,065 | 2,572 | 4 |
| `crash` | a8213a42 | **Failed**: risk behind 8 times | 139,000 | 7,251,726 | 228 | 799 | 1,744 | 1 |
| `crash` | dd5c5995 | Passed | 291,000 | 392,238 | 51 | 836 | 1,990 | 1 |
| `cascade` | dd5c5995 | Passed | 294,000 | 209,625 | 45 | 659 | 1,327 | 1 |

So `crash.toml` executes two to three times what release 0.2.0 does. **It still sheds, and passed once in three runs.** An earlier build passed it at 259,000 a second, and failed `cascade.toml` with 13 late outcomes while the host withheld 251 s.

In the last two runs the busiest threads were desks, at 0.74 and 0.77 of a processor. A risk replica's deciding thread took 0.58 and 0.59, and a witness's 0.56 and 0.57.

`cascade.toml` now sheds only in its gap, whose bursts offer 800,000 a second. Before the core was made faster, a profile of that gap had the witnesses' deciding threads at up to 0.94 and the desks at 0.84, so risk was not what made it shed.

## What is not understood

In every run of `crash.toml` the first two seconds of the fall were the worst, with a p99 of 1.4 to 2.0 s. The best run then took about 15 s to get under 200 ms. The load was itself 246 to 672 ms late at p99.
We did not find the cause. Those first seconds are what to profile next.
