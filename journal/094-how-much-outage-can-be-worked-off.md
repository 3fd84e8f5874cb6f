# 094: How much outage can be worked off, and a sequencer that was ready too soon

**Problem.** After a loss of quorum at peak, outcomes came late (092). We wanted the highest rate at which they do not, and the cause of a stall of
up to 1.4 s after a power loss, with the sequencers all saying that they were ready. [382](382-faults-of-the-first-design.md) has the five new runs.

**No one rate is safe.** Afterwards the stream ran at 600,000 to 900,000 records a second, and the slowest gateway fell up to 700,000 behind it. At
150,000 a second, a partition that cost 3.5 s passed. One that cost 4.8 s, because the machines' links were slow to return, did not. In all four
failures the outcomes that the report names followed the partition, not the power loss. We did not look for a lower rate.

**The stall was a wrong "ready".** We asked each sequencer for its state ten times a second. A follower said that it was ready as soon as there was a
leader, then cut its stream back by 1.2 million records, and took 0.7 s to replay them from its checkpoint. It judged itself by the distance to its
commit index, and Ratis keeps none on disk, so until the new leader commits that distance is nil. A roll could have believed it too.

| Option | |
|---|---|
| Keep the commit index on disk | An entry and an fsync more for each commit (reasoned) |
| Replay before the election | The log's tail may not be committed (reasoned) |
| **Not ready until it has heard of a commit beyond its checkpoint** | Chosen. The outage is no shorter; it is only reported truly |

In the one run since, the stream moved within 0.15 s of a majority being ready. But **one follower still said so for one look of 0.1 s, at the start of
its replay**. Our guess is that the leader's later checkpoint counted as a commit. Asking for a commit of the current term would close that. The change has no test of its own. (That guess was only half of it: see 017.)

**Chaos seed 49** failed once in three runs. A corrupted leader was already stepping aside when the harness asked it to hand over, and it
refused, rightly. The harness now waits up to 2 s for the successor and asks that. The handover must still land, and any other refusal still fails.

**Our own mistake.** The first simulation runs on these machines lacked `-Dmeridian.miniature=true`; the one that we looked at ran out of memory.

**Earlier runs** of the same two faults, on other machines, with twelve gateways. Builds marked + had the admission of 092 as it then stood. All failed.

| Build | Gateways' cores | Rate | Late outcomes | Worst wait, outage included | Sessions sent away |
|---|---|---|---|---|---|
| `fa524b6` | 4 | 300,000 | 59,459 | 10.3 s | 14,074 |
| Three drafts of 092 | 4 | 300,000 | 146,402; 53,226; 85,460 | 13.8, 7.8, 8.5 s | Many; 2,939; 4,956 |
| `b5da6ef`+ | 8 | 300,000 | 23,290 | 8.0 s | 0 |
| `91f3365`+, with all of 092 | 8 | 300,000 | 67,939 | 8.1 s | Not noted |
| `0262424`+, with a twin gateway | 4 | 150,000 | 48,344 | 7.2 s | The twin's |
| `b5da6ef`+ | 8 | 150,000 | 0 | 6.6 s | 0 |

In both of those runs at 150,000, and in a third that was made to look into it, a quarter to two thirds of the sessions could not log in: from one session on, their credentials in the sequence
were wrong. The benchmark's JVM then ran with compact object headers. It has not recurred in the runs since `def0733` turned them off.
