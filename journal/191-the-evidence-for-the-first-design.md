# 191: The evidence for the first design

This is what `docs/guarantees.md` recorded until the venue was rebuilt around front ends. Gateways then had both sockets and a core, and the audit knew only the
spread layout. Some of the tests named here have since been replaced ([187](187-holding-order-entry-to-its-promises.md)).

## The last results

[149](149-checking-0-2-0-under-faults.md) has every run on `55eb72d` and `a5c1db5`. None lost, repeated or altered anything.

| | Result |
|---|---|
| Audit, four runs on an idle machine | Passed |
| Chaos, 128 seeds | **Five failed**, because the drop copy client waited too long for a silent replica. With that fixed, all passed |
| The leader's link held to 20 Mbit/s, five times, at 30,000 a second | Passed. The worst wait was 548 ms |
| A leader cut off, killed, wiped and without power, and a gateway cut off with a witness, in a market falling by 15% | The worst wait was 913 ms |
| All sequencers without power, later in that run | **Promise 5 broken**: 41,684 late outcomes. This is not fixed |
| Every machine without power, with 22 million records of history, twice | Trading resumed after 8.7 and 8.8 s. **Both runs failed** on late outcomes, feeds and risk |

## Every run of the audit

Each that ran to its end had 19 processes, 300 sessions, 2,000 requests a second, 37 kills, 15 pauses, 8 isolations, 8 wiped and 4 stale disks,
7 corruptions, damaged files, a wild clock, and a rule switch and rollback that 3 replicas misplaced.

| Commit | Machine | Requests | Longest wait | Result |
|---|---|---|---|---|
| `3dc141a` | Saturated by a benchmark; the audit at the lowest priority | 153,057 | 8.53 s | **Promise 5 broken**: 20,250 late outcomes. The other six held |
| `65873db` with the fixes of `journal/110` and `111` | Shared, with cores to spare | 97,989 | 0.87 s | All seven held |
| The same; `--seed 2`, and the worst overlap of the first run made certain | The same | 100,112 | 0.87 s | All seven held |
| `489d7f9`, before log repair, lives, desks, turns and the core's cursors | Shared, with cores to spare | 98,016 | 0.87 s | All seven held |
| `d965f85`, with all of those and every fix below | Otherwise idle | 94,017 | 0.86 s | All seven held |
| `ac6a12e` | Idle, 8 cores | 117,531 | 0.88 s | All seven held |
| `ac6a12e`, `--seed 2` | Another like it | 129,072 | 0.87 s | **Failed: promises 3 and 7 reported broken.** A wiped sequencer could not listen again, and the run stopped in its fifth act of eleven |
| `2485ebe`: the same venue, with the audit's ports below those of outgoing connections | Idle, 8 cores | 117,244 | 0.88 s | All seven held |
| `2485ebe`, `--seed 2` | Another like it | 125,805 | 0.90 s | All seven held |
| `dd5c784`, which reuses files | 8 cores of 32; the next run and tests had the rest, and shared the disk | 106,968 | 0.89 s | All seven held |
| `dd5c784`, `--seed 2` | The same | 107,831 | 0.87 s | All seven held |
| `97b1985`, with the fix of `journal/118` | 8 cores of 32, beside other fault runs | 107,093 | 0.91 s | All seven held |
| `97b1985`, `--seed 2` | The same | 106,957 | 0.88 s | All seven held |
| Between `57e8122` and `55eb72d` | Shared, with a load average of 50 to 100 | Not noted | 2.15 s | **Promise 5 broken**: 43 late outcomes |
| `57e8122`, seeds 1 and 2 | Idle, 8 cores | 129,287; 123,492 | 0.94; 0.91 s | All seven held |
| `55eb72d`, with the new rules and formats, seeds 1 and 2 | The same | 132,426; 123,999 | 0.93; 0.90 s | All seven held |
| `a5c1db5`, seeds 1 and 2 | The same | 136,102; 126,002 | 1.01; 0.92 s | All seven held |

The first run was starved: a JVM took up to 10 s to start, and the audit itself stood still for up to 1 s. That is the likely
cause of its late outcomes, but it is not proved, and neither fix was aimed at them (`journal/112`). Each run that ended caught all 17
doctored records. The run on `d965f85` was made once, and its three outages, whose time does not count as waiting, lasted 2.5, 2.5 and 4.8 s.

In the failed run on `ac6a12e`, every start of that sequencer for 45 s ended with "Address already in use" on port 21,713. The audit drew its ports from
10,000 to 30,000, and that machine gives 16,384 to 32,767 to outgoing connections, so one of those most likely took the port while the node was down.
We did not see the socket. `FreePorts` once had the same mistake (`journal/090`). Promise 3 failed because the final hashes were never asked for. The other
five held as far as the run went, which was before the rollback. The run that passed had drawn ports below that range.
Since `2485ebe` the audit [always does](#changes-to-the-fault-tests). Each run on that commit was made once, on machines with the same range. They agree
with the explanation but do not prove it, since the old choice of ports failed only by chance.

The audit's gateways have one desk and are never crowded, and its JVMs run without the optimising compiler. It starts no node twice
over, damages no Raft log, changes no password, warms up no node and drops no history. So it reuses Raft segments, but no stream file or chunk.
Nothing makes it read the old segments that it damages. All of that rests on the tests named below.

## Where promise 5 ended

- *At peak*, which the audit does not reach: on one machine at 300,000 a second, `97b1985` passed `failover.toml` in three runs of
  three, with a worst wait of 452 ms, and `upgrade.toml` with 485. On a second, slower machine `dd5c784` passed `peak.toml` three times of three, but
  later, when that machine could not carry the rate, [**failed `failover.toml` three times of three**](163-the-first-designs-figures.md#faults-at-peak), as did the build before.
- *After a loss of quorum* the backlog is due within 2 s. [300,000 a second has passed on fast machines](382-faults-of-the-first-design.md#on-dd5c784-at-the-full-rate), and on slower ones only 150,000.
  Those runs did not count late rejections. After 10 s without sequencers the promise [**does not hold** even at 30,000 a second](149-checking-0-2-0-under-faults.md#the-backlog-after-an-outage)
  on machines of four cores, where the backlog takes about 3 s.
- *Under sustained overload* the promise **does not hold**. Gateways go at the pace of the slowest, and in [a minute of it](382-faults-of-the-first-design.md#overload-since-gateways-wait-for-each-other)
  every request got its outcome, but floods waited up to 77 s. Quiet sessions waited up to 2.2 s at 900,000 a second, and up to 28 s at 1,400,000,
  which saturated the network too. In [a larger run](382-faults-of-the-first-design.md#scale) before gateways kept together, 10,000 sessions fell behind the output archive and
  were told that their outcomes were gone. That run has not been repeated.

## What the review found

| Finding | Now |
|---|---|
| Damage in the middle of a Raft log passed for a torn tail. Two such members of three elected a leader **without orders that they had acknowledged** | Fixed, with a test that failed first (`journal/110`). So is damage past the end of the stream files, with [one narrow exception](../docs/limits.md#sequencers) (`journal/014`) |
| A witness that was cut off said that it was ready, so a roll could stop a second one and halt all output | Fixed, with a test that failed first (`journal/111`). It takes 2 s to notice |
| A replaced sequencer that came back could form **a second majority** with a peer that had the old cluster file | Fixed, with a test that failed first (`journal/015`) |
| The mark `raft-lost` was not forced to disk | Fixed. No test can show it without a power cut |
| Under overload a busy price feed took all the room at its desk, so **the traders beside it got no turn**. Quiet ones waited 13.8 s of a 15 s test | Fixed, with a test that failed first (`ConvoyTest`). The runs in [382](382-faults-of-the-first-design.md) are from before |
| A file is shrunk before its deletion is forced to disk. Without a journal, a power cut can bring its name back on a shortened file | Left. It was no longer needed, and counts as damaged: a Raft segment is set aside, and the rest fail their checksums. By reading only |
| A relay that got from its neighbour what the sequencers had dropped heard no more from them for 200,000 records. It was ready, but **a fault of the neighbour stopped the venue**, for 2.3 s in chaos seed 107 | Fixed, with a test that failed first (`RelayFaultTest`, `journal/118`). The seed now passes, but meets the bug only if segments happen to end so. Nothing reports a relay that lacks a majority |
| The scratch nodes of a warm-up offered `/fault` to anybody on the machine | Fixed (`LiveNodeTest`) |
| The Raft log's directory was forced outside the lock, which could halt a sequencer whose log was being set aside | Fixed. It was only suspected, and has no test |
| One cycle could overfill a replica's ring, and simulation seed -1675 had a late outcome | Fixed (`FollowerTest`, `journal/108`) |
| Scratch nodes listen without TLS on a random loopback address for a few seconds, even in a cluster with keys | Left |
| A kill during a warm-up leaves a directory in `/dev/shm` | Left. The next warm-up removes it |
| After a cycle that was cut short, a replica does not check that one block follows the digest before it | Left. Its relay has checked, and the witnesses must still agree |

Reading found no way to number a request twice, or to retract, skip or release uncertified output. Nor did it find a way to lose data or
give a wrong answer in the core's cursors and margin estimate, retained output, the archive, log repair, lives, stand-ins, the detour, reused
files or the client's pooled requests. A leader that goes on proposing while its disk hiccups counts its own copy only once that is fsynced.

## Changes to the fault tests

These were read by a model that did not make them. No limit or seed of an existing fault test has changed since `d289af1`, and no timing but the simulated leader's disk.
Workloads have changed only as the rewritten rules required: in their listings, their units and what the generator sends.

| Change | As strict as before? | It fails if |
|---|---|---|
| `Changes.transfer` (`d0ed490`) asks the successor if the leader is already handing over, or no longer leads | Yes, in what it proves: the handover must still land, and no wait is excused. It does not check that another fault caused the refusal | Any other refusal comes; the refuser still leads in the same term after 2 s; or an accepted handover leaves the term unchanged |
| A restarted sequencer is ready only when it has replayed its log (`e928aa0`, `98ff6f2`) | **No. The tests are unchanged, but can excuse more** | An outcome takes over 2 s from the later end of the outage |
| `TwinReplicaTest` does not ask that a gateway's later start listens at every instant | Weaker than its first draft: it would miss a port that closes for a while for another reason | The later start ever stands down, or does not become ready; or the earlier one listens or announces itself |
| `RejoinGuardTest`, over every combination of disks, includes Raft's comparison of logs | Yes. A vote needs both, and the guard rightly lets go of a member that has caught up | A log without the entry gets a vote while any copy survives |
| `ReadinessTest` plays Raft itself. A test on a cluster was dropped, because it passed on the bug | Yes, but no test covers readiness with a real log that is slow to replay | A member is ready before the end of its own log |
| The audit's `free_ports` (`2485ebe`, `60c1fb7`) draws below the range for outgoing connections, or else above it | Yes. No check changed, and ports never came from the seed's generator. It no longer meets a port taken by chance, which [a deployment must avoid](../docs/security.md#ports) too. With no room on either side, or without Linux's `/proc`, it takes that chance again | As before: a node exits unasked, or is not ready in 45 s |
| The simulated leader's own writes take time (`0c60302`) | Yes, and it reaches more: no check changed, and elections still lose entries in a tenth of the runs. It changed the course of every seed, so -1675 was judged on the build before | As before, or if no seed meets a short and a long hiccup |
| `ReusedSegmentsTest` (`dd5c784`) looks only under `raft/`. Its first version failed, because it could watch the rehearsal's file | Yes. It asserts the same, and the wrong file was never written again | The first segment never comes to hold later entries, a restart reports damage, or the streams differ |
| `RejoinTest` damages the middle of what a file holds. The middle of the file had come to lie among a reused segment's zeros | Yes, again. In the one run that we looked at, entries filled only 30% of the file | The member does not come back, or the streams differ |
| `DamagedLogTest` (`21ac9f7`) tears an entry as Ratis writes it, not a length and filler, which now counts as damage | Yes, and it adds a hostile payload. The pages lost and the assertions are the same. `SegmentScanTest` no longer excuses the last entry's length | A torn tail counts as damage, or the cluster waits for an operator |
| `VouchingTest` (`0b7ca71`) stops the removed sequencers until the relay has had a block from the new ones | Yes, for a running relay. It does not cover one that starts among removed members alone, which can get only committed blocks from them (`journal/144`) | Removed members' votes get a block through |
| `Cluster.votersClaimedBy` reads a list of voters, and gives 0 if the sender is not on it | Yes. A relay gives no vote to such a sender either | A newcomer lists itself before it is admitted |
| `NettyNetworkTest` and `NettyNetworkRandomTest` greet with an empty frame | Yes, again. An oversized *first* frame had lost its case, and has a new one | An oversized frame leaves the link open, or reaches the handler |
| `OrderIndexTest` finds a flipped bit when the table grows, since a mass cancel no longer reads all of it | **No. The replica may not notice by itself**, and then only the witnesses catch it, as they always did a wrong `UnknownOrder`. Promise 3 holds, because an overlooked order changes the chain. Every bit of every slot is tried again, after a draft that tried 64 | A flipped bit survives a resize |
| `ArithmeticTest` replaces `OverflowTest` | Yes, again. The case for funding had gone; put back, it found that rounding up to exactly 2^63 wrapped round | A balance or a rounded product wraps round |
| The recorded histories were recorded again, and the worked examples rewritten | Yes, from now on, with the same length and checks. They say nothing of 0.1.0, whose data is refused. The examples check a deleveraging's feed and counterparty again | Any hash, chain value or snapshot differs |
| The theft search (`51bc481`) lets a liquidation on a fractional book lose an atom in each fill | **No, by that atom**, and only for an account worth less. The rules round against the taker, so the old claim was untrue; [solvency.md](../docs/solvency.md) was corrected with it | A solvent account is left further under, or at all on another book |
| `RiskTest` and `FeedsClusterTest` expect partial liquidations, and confirm a jump of the index | Yes: exact sizes replace zero. The case for the largest total went with that gauge | Any other quantity is closed, or two replicas liquidate twice |
| The checker does not count a notice of a shortfall as a liquidation (`SessionChecksTest`) | Yes. The count is still exact, and both kinds must occur. It now judges solvency too | The count differs |
| `LoginTest`'s lagging gateway expects two logouts | Yes, and more: the connection made with the old password must end too | The thief gets anything, or either connection stays |
| `OrderEntryTest`'s Python case uses `ClientUnderTest` | Yes. It expects the same three lines and exit status, and also no error text | An outcome is missing or repeated |
| Quantities are in satoshis, `LiveUpgradeTest`'s orders are for 0.001 rather than 0.0001, and `RunningVenue.churn` has a session with no rate limit | Yes. The orders are as many and as fast as before the example venue had such limits | As before |
| `FullDiskTest`'s filler is a hidden file | Yes. A node now refuses a directory that holds files but no format marker, which is not what this test is about | The node does not wait for room, or `status` does not say why |
| `LargeRecordsTest` waits for a new venue's first snapshot | Yes. It once took that snapshot for the one that ends its first flood, and so never caused the second that it needs | History is dropped too soon, or never |
| `LiquidatorTest.manySmallHolders...` asks for half of the maintenance margin, not all of it | Yes. The rules stop deleveraging there and the book has no bids, so the first draft could never pass. It now also insists that the account starts below half | The liquidator has not got there in the same 4 s |
| `SessionChecksTest.aLateCancelIsExcused...` picks a limited session that goes on to cancel | Yes. Only the place of the planted delay changed | That cancel is not excused, or another session's is |
| `LinkWatchTest` calls `onHandover()` before it expects the flag | Yes, and it adds the opposite case. With the real call removed, `SlowLinkTest` saw 8 handovers instead of one, and failed | A handover does not set the flag, or being cut off does |
| `put-back` looks for a tenth from both causes of the slicing attack, and from one cause on wider bands | **No, until a third check was added.** Nothing asked any longer for the one cause on the default terms. Now any gain from it must be found there. The first check asked for a tenth, which may not exist, and its failure stands (`journal/123`) | Any of the three is not found |
| `onlyARejectionMayTakeOverTwoSeconds` became two tests | Stricter. Rejections are now held to 2 s as well, and the old assertions on other outcomes remain | Any outcome is a nanosecond late |
| Lag is excused without a majority of sequencers, without a relay, or, except for risk, without a majority of witnesses | The check is new. It excuses more than the loss of a role's own replicas, but promises 1 and 3 forbid output at those times | A subscriber is over 2 s behind at any other time, as five chaos seeds were |
| Each risk replica is judged unless it is under a fault | The check is new. **With `--outages` or in a roll, one that stalls goes unnoticed** while the other keeps up | A healthy one is over 2 s behind; in those runs, all at once |
| Chaos draws `GATEWAY_REPLICA` in place of one `GATEWAY` | Yes. It has the same place in the list and hits the same processes, so every seed has the same faults | As before |
| The benchmark's gateways have one desk unless `--tuned` | Yes for chaos, which always had one, and still has with `--tuned`; `--set GATEWAY_DESKS=2` gives it more. **The fault workloads cover several desks only with `--tuned`** | As before |

Reuse did not weaken the audit's damage: its relays have no spares, and in both runs on `dd5c784` the damaged relay reported bad bytes in its open segment. The simulation's damage
to a file now falls on a spare or on stale bytes about once in a hundred times.

We planted faults to see the new tests fail, and they did: gateways that never wait (`ConvoyTest`), no detour (`EmptyMachineTest`), readiness at the
first entry (`ReadinessTest`), a guard content with a majority (`RejoinGuardTest`, `DamagedLogTest`), and an earlier start that returns too soon
(`TwinReplicaTest`). That last test **missed** a gateway that takes its predecessor for a later start, probably because the earlier one falls silent
first; `TwinWatchTest` has that case. Its two cases for witnesses were only read.

Later readiness is correct, but an outage with restarts is excused until the nodes are ready. So the replay, which takes up to 1.4 s (`journal/017`), no
longer counts against the two seconds, and no client is answered sooner for it. **Counts of late outcomes after a power loss cannot be compared across
those two commits**; compare [the worst wait, outage included](382-faults-of-the-first-design.md#repeated-on-the-newest-builds). No check holds an outage's length to a limit.
A failover that leaves a majority unhurt is excused nothing.
