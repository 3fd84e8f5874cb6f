# 344: Twice the capacity, on real processes

**Problem.** [290](290-one-rule-of-admission.md) showed the marks only in simulated time. They are 90% of capacity executed, no close shed, every answer within 2 s, and the usual p99 within 2 s of the end.

**Method.** [experiments/twice-capacity](../experiments/twice-capacity), with 1,500 sessions, two front ends and every answer checked. Capacity is estimated from how busy the limit was in the calm. Unless a row says otherwise,
it is one run on eight processors that other work kept busy. These are all the runs.

| Limit | Code | Capacity | Offered | Executed | Closes shed | Longest wait, s | Result |
|---|---|---|---|---|---|---|---|
| Core | Before `Latency` | 5,738 | 12,000 | 5,400 | 0 | 1.47 | Passed |
| Core, and the leader killed | 7c01a315 | 4,664 | 9,000 | 5,825 | 0 | 1.75 | No late outcome. **Failed**: the slower risk replica was 2.7 s behind ([C2](bugs/C2-risk-replicas-fall-behind.md)) |
| Core; a quiet machine | d6046fef | 6,716 | 24,000 | 3,799 | 1,261 | 3.5 | **Failed**. Our guess of the capacity was far too high, and no risk replica kept up |
| The same, and the leader killed | d6046fef | 9,802 | 24,000 | 4,552 | 110 | 3.2 | **Failed** |
| Replicas' link, 15 Mbit/s | Before `Latency` | 7,133 | 10,000 | 8,094 | 0 | 2.2 | Not shown: the load was late |
| The same; a quiet machine | d6046fef | 4,940 | 16,000 | 7,888 | 308 | 9.0 | **Failed** |
| Replicas' link, 10 Mbit/s | dc46308e | 4,332; 3,591 | 10,000 | 6,853; 6,043 | 1; 45 | 2.6; 4.5 | **Failed** twice. A queue was [taken for latency](342-latency-is-no-queue.md) |
| The same | Before `Latency` | 4,500 | 10,000 | 5,486 | 0 | 1.58 | Passed |
| The same | 7c01a315 | 4,536 | 10,000 | 5,478 | 0 | 1.63 | Passed |
| Clients' link, 5 Mbit/s, dropping | Before `Latency` | 2,370; 1,723 | 8,000; 4,800 | 4,125; 3,750 | 274; 21 | 38; 14.8 | **Failed** twice |
| The same, with TCP's linear timeouts and a longest timeout of 1 s | Before `Latency` | 1,734 | 4,800 | 3,704 | 28 | 16.5 | **Failed** |
| The same link with a queue that never drops; the second on a quiet machine | dc46308e; d6046fef | 1,874; 1,850 | 4,800 | 2,230; 2,104 | 1; 1 | 5.0; 5.0 | **Failed** twice |

In the runs that passed, p99 was back to its usual figure within two seconds.

**A full link to the clients is not handled** ([O36](bugs/O36-a-full-link-that-drops-packets.md)). No desk can see it, so only the clients' windows act, and they learn of it a whole queue too late. Shorter timeouts in TCP gained nothing: the drops were at the sender's own queue,
where TCP already tries again twice a second, and three in five of those tries were dropped too.

**`flood.toml`** ran once at ee14f98d, at full size on 32 processors. It passed, with 577,000 of 600,000 a second executed and a longest wait of 1.18 s, where [290](290-one-rule-of-admission.md) had 353,000 to 428,000.
That gain belongs to every change in between, and the machines differed. One run does not close [P22](bugs/P22-late-at-the-start-of-a-flood.md), which showed in one of three, although [O37](bugs/O37-long-round-trips-starved-the-venue.md) is a likely cause of it.
