# 202: The promises, checked at the close

**Problem.** [The last check](201-margin-feeds-and-foreign-disks.md#not-run) left fifteen schedules out, and three kinds of lateness unexplained. Fixes went on landing after it.
A model that wrote none of them was to run what had been left, look for promises that the outsider only seemed to check, and hold the last code against [the promises](../docs/promises.md).

**Outcome.** No client saw a wrong answer in any run, and nothing that had been confirmed was lost. Promises of time were broken in 16 of the first 42 runs, and all of those bugs are open.

| Promise | What was seen | Bug |
|---|---|---|
| 37, and 30 | After every node had been killed or had lost power, or most had been restarted, the backlog took over 2 s (runs 185, 187, 201, 207, 214, 216, 218, 221 and 222). In 214 and 218 drop copy was late too | P5, [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md) |
| 37, 30 and 61 | Replicas that restarted with their relays during an outage did nothing until the quorum was back, and then needed 5 s (runs 186 and 203) | [P25](bugs/P25-a-risk-replica-came-back-late.md) |
| 51 | With TLS, nodes took 31 to 63 s to be ready after overlapping faults, where 30 are allowed. That happened in all four such runs (206, 210, 214 and 221) | P25, [P20](bugs/P20-a-front-end-with-keys-starts-too-slowly.md) |
| 34, 41 and 42 | With TLS and 6,000 sessions on five processors, orders waited 10 s before any fault and 34 s after one (run 196) | [P3](bugs/P3-many-sessions-move-under-tls.md), P20 |
| 41 | A front end without keys took 2.6 s to restart (run 193) | P20 |
| 43 | At the start of a flood, sessions that keep their windows waited up to 2.11 s (run 197) | [P22](bugs/P22-late-at-the-start-of-a-flood.md) |

The processors were full or nearly so in each of these, which explains much and excuses nothing. **None of those 42 that had TLS kept every promise of time,** though runs 225 and 228 later did, with more processors. The like of those four runs held in the last check, with one more processor.
As the cluster was formed, the median process wrote its first line of log after 9 or 10 s there, and here after 13 to 16, so the machine is the likely difference. We did not run the old and the new code in turn, which would have shown it.

## What was learnt about the lateness

**P25.** A replica loads its files only once a relay of its machine has added a block, and after a restart of everything that may take an election. The logs of runs 142, 157, 163 and 176 all fit that.
Runs 186 and 203 make the scene on purpose: the relays and replicas are restarted 15 s before the sequencers. In 186 the first witnesses were live 4.6 s after the sequencers were ready. In the next act the relays of two machines ran on, the witnesses caught up during the outage, and nothing was late.
That act's outage ends when the sequencers are ready, so the 5 s count against everybody. That is also what `not-liquidated` was in both runs: two accounts stayed below maintenance for 4 s while no replica was live. No account was liquidated wrongly.
The schedule `unvouched` will fail until this is mended.

**The backlog.** The timeline of run 187 shows no stall. Its schedule turns the warm-up off, and cold nodes on full processors sequenced little for a second or two before they reached some 40,000 records a second.
Windows do not quite cure it: with them the act had under a quarter as many requests, and 1,119 were still late, those that the report lists by a tenth of a second (run 207).

**P22.** The last check suspected the risk replicas' collections. In run 197 one ended before the flood, and the other began after the late requests that the report lists had been answered.
Run 202 watched the one processor that the act leaves to all replicas. Their compilers took two fifths of it throughout, and the venue was still shedding at 20,000 a second when a flood of twice 26,122 began.
The worst wait was 1.7 s at the start of that flood, and 0.7 s in a second one just like it. Every such break has been in the first flood of its run. So cold code is the likely cause, but that is not proved.

The capacity is measured only once, on that cold code. In run 197 nothing was shed in the last two acts, so they did not test an overload at all.

## What changed in the outsider

- **Nothing may be answered without a majority.** Promises 6 and 17 had only been read off the report. `answered-without-majority` now checks them wherever a majority is paused or cut off, and the self-tests plant that fault.
- **Funding.** No run had met one, and the checks of margin would have stopped at the first. With `funding_seconds=1` the checker takes the funding index from the feed and works out what each position owes. Balances and margins agreed to the atom in every such run.
- **`unvouched`** restarts the relays while there is no quorum, also when they alone hold what was acknowledged. The runbook's `put-back` lost nothing.

No limit, load or seed of an existing schedule was changed.

## Every run

The runs had 9 of a machine's 32 processors, two or four of them for the clients, and builds, tests and other clusters had the rest. The commit is the venue's. The last that changes its code is 700d11f, which differs from cdc5d8a by the fix of D34.

| | Began | Commit | Arguments of `testing/outsider/run` | Venue busy, % | Load average | Result |
|---|---|---|---|---|---|---|
| 183 | 11:45 | 2ed4b92 | `self-test` | 83 to 92 | 64 | Held. All 39 planted faults were caught |
| 184 | 11:48 | 2ed4b92 | `leader` | 79 to 91 | 109 | Held, with waits of up to 0.7 s |
| 185 | 11:50 | 2ed4b92 | `lost-quorum` | 73 to 92 | 130 | **Broken**: `late`, 19,177 times, after all sequencers had lost their disks. The outage took 30.7 s and the worst wait 32.5 s (P5, D23). Nothing was lost |
| 186 | 11:53 | 2ed4b92 | `unvouched` | 79 to 92 | 132 | **Broken**: `late`, 10,885 times, `feed-late`, `drop-copy-late`, `query-late` and `not-liquidated`, when relays and replicas had restarted without a quorum (P25). Its acts were given by name, in another order |
| 187 | 11:57 | 2ed4b92 | `rejected-reports timeline=1` | 52 to 98 | 107 | **Broken**: `late`, 19,876 times, after every node had been killed. The outage took 13.3 s and the worst wait 15.2 s (P5, D23) |
| 188 | 11:58 | 2ed4b92 | `last-memory` | 72 to 97 | 110 | Held |
| 189 | 12:00 | e754803 | `snapshotters` | 72 to 92 | 101 | Held |
| 190 | 12:02 | e754803 | `sequencer-links` | 72 to 93 | 74 | Held, with waits of up to 0.6 s |
| 191 | 12:05 | 5c6cda4 | `relays` | 79 to 96 | 105 | Held |
| 192 | 12:08 | 5c6cda4 | `replicas` | 82 to 95 | 92 | Held |
| 193 | 12:11 | 5c6cda4 | `front-ends` | 79 to 87 | 83 | **Broken**: `slow-restart`, with 2.6 s (P20). No order waited over 1.2 s |
| 194 | 12:13 | 5c6cda4 | `self-test-2 funding_seconds=1` | 77 to 86 | 83 | Held. All 37 planted faults were caught, and 2,091 fills settled funding |
| 195 | 12:15 | e44b59c | `followers-paused,sequencers-parted,sequencers-parted-from-the-rest,two-witnesses-paused,network-down rate=5000 sessions=600 funding_seconds=1` | 38 to 80 | 81 | Held. None of 96,102 requests was answered without a majority |
| 196 | 12:17 | e44b59c | `tls` | 99 to 100 | 92 | **Broken**: `late`, 372,418 times, `disconnected`, `rejected-in-calm`, `not-logged-out`, with 6.2 s, and `slow-restart`, with 11.4 s (P3, P20) |
| 197 | 12:20 | 6a4f639 | `overload-with-windows` | 85 to 99 | 132 | **Broken**: `late`, 21 times, with up to 2.11 s, all in `flooded` (P22) |
| 198 | 12:23 | 3f88d82 | `way-back` | 35 to 89 | 83 | Held, with waits of up to 0.2 s in the rolls |
| 199 | 12:29 | a4ddcb7 | `witnesses` | 77 to 90 | 111 | Held |
| 200 | 12:31 | e4ae94d | `sequencer-pairs` | 74 to 85 | 95 | Held |
| 201 | 12:33 | e4ae94d | `failed-fsyncs` | 87 to 98 | 110 | **Broken**: `late`, 39,230 times, after each of three power cuts (P5, D23). Nothing was lost |
| 202 | 12:35 | e4ae94d | `flooded,flooded windows=1 read_back_percent=10 followers=1 client_cpus=4 timeline=1` | 84 to 99 | 103 | Held. A copy of the act also read each thread's processor time |
| 203 | 12:36 | e4ae94d | `unvouched` | 77 to 88 | 127 | **Broken** as 186, with 10,373 late requests (P25) |
| 204 | 12:40 | e4ae94d | `foreign-disks` | 76 to 92 | 147 | Held |
| 205 | 12:43 | 2f0f297 | `full-archive` | 81 to 99 | 117 | Held |
| 206 | 12:45 | 8648bf9 | `wild seed=702 disks=ext4 tls=1 acts=3 rate=2000 firms_reject=1 funding_seconds=1 price_feeds=3` | 99 to 99 | 105 | **Broken**: `slow-recovery`. A risk replica took 38 s, and the others up to 30 |
| 207 | 12:48 | 73aaa50 | `rejected-reports windows=1` | 49 to 98 | 74 | **Broken**: `late`, 1,119 times, after every node had been killed (D23) |
| 208 | 12:50 | a512bf6 | `seeded seed=701` | 78 to 98 | 60 | Held |
| 209 | 12:54 | 5ac2dfe | `rounds seed=703 acts=15 history=0 read_back_percent=0 funding_seconds=1` | 81 to 91 | 41 | Held |
| 210 | 12:57 | 5ac2dfe | `wildest seed=704 tls=1 rate=2000 acts=2 firms_reject=1 funding_seconds=1` | 92 to 98 | 96 | **Broken**: `slow-recovery`, with 63 s for all nodes, and 33 s for one sequencer |
| 211 | 13:02 | cdc5d8a | `lost-quorum windows=1` | 81 to 96 | 117 | Held |
| 212 | 13:06 | cdc5d8a | `self-test` | 92 to 98 | 94 | Held. All 40 planted faults were caught |
| 213 | 13:09 | cdc5d8a | `foreign-disks` | 89 to 98 | 105 | Held |
| 214 | 13:12 | cdc5d8a | `wild seed=711 disks=ext4 tls=1 acts=3 rate=2000 firms_reject=1 funding_seconds=1 price_feeds=3` | 92 to 99 | 119 | **Broken**: `slow-recovery`, with 31 and 43 s, `late`, 75,472 times, and `drop-copy-late`, after outages of 50 and 65 s |
| 215 | 13:16 | cdc5d8a | `rounds seed=712 acts=15` | 77 to 96 | 94 | Held |
| 216 | 13:19 | cdc5d8a | `full-archive` | 83 to 99 | 97 | **Broken**: `late`, 39,125 times, after every node had lost power. The outage took 18.8 s and the worst wait 20.7 s (P5, D23). Nothing was lost |
| 217 | 13:21 | cdc5d8a | `price-feeds` | 67 to 94 | 91 | Held, with 592 liquidations |
| 218 | 13:24 | cdc5d8a | `rejected-reports` | 56 to 99 | 106 | **Broken**: `late`, 83,379 times, and `drop-copy-late`, 19 times, after every node had been killed. The outage took 17.9 s (P5, D23) |
| 219 | 13:26 | 700d11f | `rounds seed=715 acts=15` | 75 to 95 | 96 | Held |
| 220 | 13:29 | 700d11f | `lost-quorum` | 81 to 94 | 85 | Held |
| 221 | 13:32 | 700d11f | `wild seed=713 disks=ext4 tls=1 acts=3 rate=2000 firms_reject=1 funding_seconds=1` | 96 to 99 | 130 | **Broken**: `slow-recovery`, with 45 s, and `late`, 86,690 times, after an outage of 54 s |
| 222 | 13:36 | 700d11f | `power` | 68 to 99 | 132 | **Broken**: `late`, 861,345 times, after both cuts of every node's power. The outages took 20 and 23 s, and the second came before the first backlog was cleared, so the worst wait was 53 s (P5, D23). Nothing was lost |
| 223 | 13:39 | 700d11f | `foreign-disks` | 83 to 96 | 86 | Held |
| 224 | 13:42 | 700d11f | `damage` | 81 to 98 | 82 | Held |

Six more ran at 700d11f, on a less busy machine. Run 225 repeats 221 to see what processors had to do with it, and does not undo that failure.

| | Processors | Arguments of `testing/outsider/run` | Venue busy, % | Result |
|---|---|---|---|---|
| 225 | 16 | `wild seed=713 disks=ext4 tls=1 acts=3 rate=2000 firms_reject=1 funding_seconds=1` | 80 to 95 | Held |
| 226 | 10 | `rounds seed=721 acts=30` | 72 to 95 | Held |
| 227 | 10 | `rounds seed=722 acts=30 history=0 read_back_percent=0` | 55 to 93 | Held |
| 228 | 10 | `rounds seed=723 acts=35 tls=1` | 79 to 99 | Held |
| 229 | 10 | `rounds seed=724 acts=35` | 52 to 88 | Held |
| 230 | 32, with nothing else running | `peak` | 61 to 83 | Held. The worst wait was 0.3 s when the leader was killed, 1.2 s for a front end, and 4.4 s through an outage of 3 s |

With run 219 that makes 145 rounds of random faults on the last code.

## The other checks

- **The first reproductions,** but for P1 to P6, ran at cdc5d8a with two processors each. Of 97, 86 said that their bug was gone. F11, F14 and S9 could not set their scenes, and said "gone" at 700d11f with eight processors.
  The other eight said [what they did before](201-margin-feeds-and-foreign-disks.md#the-first-reproductions): O7, O10 and O14 are present, and R8, R10, R14, R15 and D17 have no scene.
- **Chaos:** [97 of 100 schedules passed](382-faults-of-the-first-design.md#random-schedules).
- **The simulation** passed 10,000 seeds at 700d11f. **The search for theft** found nothing in 100 million steps and 400 sieges at cdc5d8a, whose rules are the last.
- **The README's two commands** worked in a fresh clone.

## Not run

- These schedules were last run in an earlier check: `five`, `replica-links`, `front-end-links`, `split`, `outages`, `overload`, `upgrade`, `members`, `tools`, `last-copy`, `twins`, `full-disks`, `clients`, `hostile`, `fall`, `sweeps` and `wilder`.
- A run was not repeated on a later commit, unless the table says so. Only those from 219 on had the last code.
- The outsider has no disk with an abandoned history of the same cluster, no foreign relay that is ahead, no second engine with its own receipts, no session's Reject, no fourth feed and no orderly close of TLS. So it does not reach most of the last fixes, and shows only that they broke nothing else.
- It does not predict the funding index, the matching of perpetuals or the size of a liquidation. It does not time conflated levels, and it allows cancel-on-disconnect 5 s, which is the 3 s of promise 42 and the 2 s of any request. It has no colluding accounts, no delay on its links and no real older build.
