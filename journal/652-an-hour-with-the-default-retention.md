# 652: An hour with the default retention

## The problem

In [203](203-an-hour-with-faults.md) most processes gained 1 to 3 MB a minute, and resident sizes could not tell whether that was a leak. That run also had the benchmark's retention of one second.
[testing/soak](../testing/soak/README.md) keeps the default of four days, and counts what is alive in the heaps. It sets `output_archive_mb` to 1,024, as the workload asks.

## Every run

All had 6,000 sessions and 20,000 requests a second, on a shared machine. No finished run had a wrong, lost or missing answer.

| Code | Length | Processors | Result |
|---|---|---|---|
| 7c227537 | 3 minutes | 6 | Ended by hand, because it had the short retention |
| 7c227537 | 27 minutes, with all 23 faults | 6 | **Failed**: 32,121 late outcomes, and 32 s to recover once every node was killed, where 16 are allowed |
| 7c227537 | 70 s, with only that fault | 6 | **Failed**: 25 s to recover. Fourteen cold JVMs needed about 130 s of processor time, so history was not the main cause |
| 836bb3c0 | 22 minutes, with the first 16 faults | 6 | Passed |
| 832875d7 | `soak.toml`, an hour | 16 | **Failed**: 1,858,934 late outcomes of 72.4 million, and feeds or risk behind 19 times. It shed 7.4% |

Release 0.4.0 differs from 832875d7 by one later mend in the front end for orders. The hour was not run again.

## Why the hour failed

The project's whole build ran twice on the same processors and disk, with a load average of up to 460. Apart from the outage when every node was killed, all waits over 2 s were from second 223 to 685 and from 2,210 to 2,666, which is when those builds ran.
The worst was 102 s, and the load itself was up to 97 s late at p99. The other faults cost at most 765 ms. After every node was killed, the cluster was whole again in 8.9 s, and a sequencer with an old disk fetched 66 million records in 21 s.

**One stall is not explained.** During the second build the leader changed with no fault, and then next to nothing was sequenced for 25 s. The logs say nothing, and no collection was long. A stalled disk would do that, but we had no figures for the disk.

## Memory

| MB, at minute | 10 | 20 | 35 | 45 | 55 |
|---|---|---|---|---|---|
| Alive in the heap: sequencer | 36 | 46 | 43 | 43 | 45 |
| relay | 31 | 31 | 33 | 34 | 34 |
| witness | 37 | 37 | 38 | 42 | 42 |
| risk and snapshotter | 198 | 200 | 200 | 210 | 210 |
| front end for orders | 49 | 49 | 48 | 50 | 50 |
| front end for feeds | 26 | 35 | 35 | 37 | 37 |
| Resident, in nodes that were left alone: sequencer | 863 | 893 | 884 | 879 | 908 |
| relay | 175 | 178 | 183 | 180 | 191 |
| witness | 804 | 814 | 814 | 864 | 864 |
| risk and snapshotter | 757 | 830 | 832 | 836 | 837 |
| front end for orders | 640 | 644 | 650 | 775 | 746 |
| front end for feeds | 401 | 434 | 457 | 505 | 507 |

**We found no leak.** Live heaps are level from minute 20 to 35 and from 45 to 55. The step between came with the second overload, and is mostly arrays that grew. Direct memory, threads and descriptors are level throughout.
The one resident size that still crept was that of the relay which was left alone, by about 0.4 MB a minute. That is probably garbage, which it collects at 0.2 GB.

A snapshotter keeps a few small objects for each file of its archive, so that part grows until the retention period is over. Disks grew by 62 MB a minute on each sequencer and relay, as they must for four days.

## The front ends' heaps

In the first long run, a front end's memory rose by 4 MB a minute with nothing more alive. ZGC first collects at 100, 200 and 300 MB, and only then every five minutes. Front ends now do the latter from the start.
We expected more of that than it gave. After 20 minutes, in one run each, a front end for orders had about 50 MB less resident, and one for feeds had no less.
