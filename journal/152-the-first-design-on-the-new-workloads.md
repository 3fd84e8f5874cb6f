# 152: The first design fails the new workloads

**Problem.** In the first design, every process that serves clients runs the whole core. Before changing that, we wanted a record of how it does under
[the benchmark's new contract](150-the-benchmarks-new-contract.md), to compare the next design with.

**Method.** `./meridian bench workloads/NAME.toml` on `be25e60`, with default settings, on an otherwise idle virtual machine with 32 AMD EPYC processors, which also
made the load. There is one run of each. The host withheld under 4 s of processor time in each. Times are in ms, over the measured phases.

| | `peak` | `crash` | `flood` | `storm` |
|---|---|---|---|---|
| Verdict | **Failed** | **Failed** | **Failed** | **Failed** |
| Late outcomes | 49,216 | 5,906,295 | 3,423,524 | 434,764 |
| Other violations | None | Drop copy behind, 22 | None | None |
| Sent | 23,995,553 | 14,996,211 | 12,296,101 | 13,251,243 |
| Shed | 52,662 | 5,089,242 | 2,139,245 | 315,993 |
| Otherwise rejected | 390,320 | 1,561,441 | 1,499,431 | 256,508 |
| Fills | 2,024,029 | 4,976,396 | 759,686 | 1,124,032 |
| Liquidations; orders lapsed | 0; 0 | 34,411; 25,683 | 0; 0 | 0; 0 |
| Elections | 0 | 1, as the leader is killed | 0 | 0 |
| p50 | 37 | 457 | 204 | 31 |
| p99 | 115 | 41,943 | 13,369 | 5,833 |
| p99.9 | 152 | 45,351 | 14,680 | 10,945 |
| Worst wait | 342 | 47,972 | 14,746 | 21,365 |
| p99 of the quiet half of the sessions | 121 | 6,816 | 391 | 5,800 |
| Market data's p99 | 36 | 266 | 83 | 26 |
| Drop copy's p99 | 18 | 2,982 | 94 | 25 |
| Processor time for a request, µs | 61 | 80 | 48 | 90 |
| How busy the busiest thread was | 98% | 89% | 92% | 94% |

These four runs had no wrong, lost or repeated answer, and left nothing unanswered.

- **`peak`** shed only in its warm-up, which starts cold at the full rate. Waits reached 3.1 s there.
- **`crash`** answered 223,000 requests a second of 300,000 during the fall.
- **`flood`** answered 334,000 a second of 600,000. In the last phase, which begins 3 s after the flood, p99 was still 132 ms and the worst wait 2.1 s.
- **`storm`** had a worst wait of 12 s around the killed gateway, and 17 s around the isolated one.
- **`audience` did not finish.** It traded for its 50 s, and was still draining 190 s later, when we stopped it. There is no report, so nothing was checked. The likely cause is that its subscribers are owed about 100 million messages a second ([150](150-the-benchmarks-new-contract.md)).
- `--core-only --threads 1` on `crash` was not run.

**What it shows.** In all four the busiest thread was a gateway's socket thread, while the threads that run the core were at most 85% busy. So with default settings the sockets seem to be
the first limit. They are not the only one: with `--tuned`, which gives them more threads, `peak` failed in the same way on this machine, though with 43 s withheld by the host ([128](128-what-the-new-rules-cost.md)).
