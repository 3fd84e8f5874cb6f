# 462: A move over a long link

## The problem

[373](373-no-standby-site-in-0-3-0.md) took a planned move for `members`, `witness` and a drain, which all existed. At 200 orders a second that was so. Under load, with a round trip of 80 ms, it was not.

## What we found

| Seen | Cause | Change |
|---|---|---|
| A move took 99 s | A newcomer is admitted within 16 entries of the leader. At over 1,000 entries a second, 80 ms is about 100 of them, so it got in only by chance | The leader spaces entries by 20 ms during such a change. Wider limits would cost no latency, but there are three of them, and the follower's window would be next |
| Every move took a snapshot at its worst moment | A snapshotter judged the last marker again when it stopped standing by | Each marker is judged once |
| Throughput fell to a third for 1.5 s | Probably the desks' windows, which take a round trip that grows by 100 ms for a queue ([O37](bugs/O37-long-round-trips-starved-the-venue.md)) | A desk assumes a long way while its site stands by, and for a minute afterwards |
| Sessions moved during the handover, to front ends whose code was cold | | They wait for 3 s |
| The load fell 6 s behind its schedule | A move costs the client's thread about 0.26 ms. The load sends 64 requests in a cycle, however long reconnecting makes that | 500 sessions a second, where it was 3,000. `move` waits for them |

The second to fourth changes were made together, so we cannot say what each gains. A session's own move takes about 550 ms while the witnesses are still at the old site, which is [L1](bugs/L1-a-move-takes-five-round-trips.md).
Moving the witnesses first would shorten that, but every order would then cross the link for as long as the sequencers take to catch up.

## Every timed run

"Shared" means seven processors that also ran other tests, and had next to no idle time.

| Run | Processors | After | Longest wait in a move |
|---|---|---|---|
| Drill, 5,000 a second | Shared | No change | 2,444 ms: failed |
| | Shared | The second to fourth | 1,798 and 704 ms, but the library refused orders: failed |
| | Shared | The same, with a trace | 669 and 808 ms: passed. This is the move of 99 s |
| | Shared, at a load average of 192 | The first too | 3,088 ms: failed. It had had three elections before the move |
| | 32, quiet | The same | 480 and 471 ms: passed |
| Benchmark, 10,000 a second and 2,000 sessions | Shared | The same | 10.6 s: failed. Its median was 2 s before the move |
| 100,000 a second and 20,000 sessions | 32, quiet | The same | 6.4 s: failed, with nothing shed |
| 4,000 a second and 8,000 sessions | Shared | The same | 7.1 and 10.2 s: failed |
| | Shared | All five | 10.3 and 11.7 s: failed. The load's thread waited for a processor 50 to 90% of the time |
| | Shared, but one kept for the load | All five | 1,425 ms, with 4 orders shed. The standby was up to 1,669 ms behind: failed |
| 100,000 a second and 20,000 sessions | 32, quiet | All five | 729 ms, with nothing shed: passed |

So the shared runs, which we first took for a copy of the quiet machine's failure, showed only starvation. In the runs whose findings we saw, the checker found nothing lost or wrong.
The benchmark has no recording of the operator's session that gives `move`, so it always reports that session's first request and response, and prints FAILED. The script accepts those two findings and no other.

## The lag at peak

Two sites and the load do not fit one machine of 32 processors at 300,000 a second. The benchmark shed 14%, and the standby was behind by 65 ms at the median, 1,174 ms at p99 and 1,548 ms at worst.
That misses the goal of a second. At 100,000 a second the figures were 45, 150 and 352 ms. Peak has to be measured on separate machines.
