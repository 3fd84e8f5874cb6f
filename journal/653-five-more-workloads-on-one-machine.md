# 653: Five more workloads on one machine

These had no figure on this code, or an old one. Each is one run of `./meridian bench` at 836bb3c0, in this order, on 32 virtual processors of Zen 3 with 128 GB that also made the load.
In the four that ended, every answer was checked and no promise was broken. The rates and percentiles are those of the hardest phase, and times are in ms.

| Workload | Result | Offered | Executed | p50 | p99 | Worst wait | The host withheld, s |
|---|---|---|---|---|---|---|---|
| `liquidations` | Shed nothing. **Missed** its mark for liquidation, with a p99 of 5,003 | 100,000 | 100,000 | 7 | 24 | 84 | 0 |
| `million` | **No result** | 1,000,000 | | | | | |
| `storm` | Passed, and shed nothing | 200,000 | 200,000 | 6 | 66 | 933 | 1 |
| `twice-the-peak` | **Missed** every mark, and shed 5 closes | 600,000 | 496,000 | 54 | 717 | 1,188 | 1 |
| `makers` | **Missed** every mark | 1,500,000 | 934,000 | 141 | 737 | 987 | 3 |

`twice-the-peak` had executed 264,000 a second at af4137fd, and `makers` 677,000 at about 2a908960. Those runs were on other hosts, so they were not made in turns with these.

`million.toml` is meant for separate machines, and has 48 replicas with five million orders each. The benchmark's process was killed about 110 s into the phases, probably for want of memory.

The wait in `liquidations.toml` is about what [322](322-proposing-only-what-can-close.md) found with no lag at all. Its prices stop falling, so the last accounts never reach half of their margin, and [wait for bids](650-liquidation-waits-for-bids.md) alone.
