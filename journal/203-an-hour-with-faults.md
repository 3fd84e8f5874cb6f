# 203: An hour with faults

**Problem.** No run had lasted over half an hour, and promise 55, that disks and memory stay within their bounds, had never been checked on this design.

**The run.** `./meridian bench workloads/soak.toml --set OUTPUT_ARCHIVE_MB=1024`, at 2ed4b923: 6,000 sessions, 20,000 requests a second and 23 faults. That is half the rate of [the earlier half hour](382-faults-of-the-first-design.md#half-an-hour), and a tenth of its sessions.
It had 7 of a machine's 32 processors, and other work kept the load average between 60 and 160.

**Outcome.** All 72 million requests had an outcome, and the checker found nothing wrong or lost. Through the first 22 faults nobody waited as much as a second.

**The run failed at the last fault,** which killed every node. The venue was back 20.6 s after the restart, where 16 are allowed, and so 81,564 outcomes were late.
The nodes took 5 s to start and 3 more to elect a leader. Only then did the replicas load their snapshots and replay a million records, which is [P25](bugs/P25-a-risk-replica-came-back-late.md).

| MB, at minute | 8 | 18 | 28 | 38 | 48 | 53 |
|---|---|---|---|---|---|---|
| Memory: sequencer | 774 | 814 | 813 | 832 | 829 | 837 |
| relay | 162 | 163 | 165 | 165 | 169 | 172 |
| witness | 760 | 777 | 797 | 807 | 819 | 832 |
| snapshotter | 608 | 606 | 611 | 627 | 670 | 687 |
| front end for orders | 289 | 326 | 333 | 375 | 437 | 439 |
| front end for feeds | 254 | 304 | 330 | 333 | 333 | 360 |

| MB on disk, at minute | 10 | 20 | 30 | 40 | 50 | 55 |
|---|---|---|---|---|---|---|
| Sequencer | 629 | 659 | 659 | 659 | 659 | 659 |
| Relay | 385 | 385 | 385 | 385 | 385 | 385 |
| Snapshotter's archive | 750 | 1,019 | 1,057 | 1,135 | 1,181 | 1,222 |

**What this shows.** The stream and the Raft log level off. The archive passes its 1,024 MB by 6 MB a minute. That can only be output that counts as undelivered, which has its own bound of a day, but we did not look at whose it was.

**What it does not.** Memory is not flat: most processes gained 1 to 3 MB a minute. These are resident sizes, so they cannot tell a heap that is being touched for the first time from a leak, and an hour is too short to see where they end.
