# 201: The promises, checked with margin, three feeds and foreign disks

**Problem.** [The last check](200-the-promises-checked-after-the-fixes.md#not-run) had no model of margin, one price feed, no firm that rejects reports and no disk of another history, so it said little about several of the worst bugs.
Many schedules had not been run since [the second](198-the-promises-checked-again.md). A model that wrote none of the fixes was to close those gaps, and hold the code against [the promises](../docs/promises.md) before and after the next fixes.

**Outcome.** No client saw a wrong answer, and nothing was lost of which a copy was left. These promises were broken.

| Promise | What was seen | Now |
|---|---|---|
| 51 | A witness on a machine with another cluster's disks never became ready (run 143) | [R29](bugs/R29-a-witness-replayed-another-clusters-relay.md). The scene held after its fix |
| 51 | After every node had been killed, a risk replica took 33 s to be ready, on full processors (run 157) | Open. It began to load 11 s after the other, and why is not known |
| 37 | After every node had been killed, the backlog took over 2 s, on full processors and from clients that keep no window (runs 142, 163 and 176) | Open, as P5 and [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md) were |
| 43 | At twice the capacity, busy sessions that keep no window waited up to 3.0 s (run 160) | Open, as [P22](bugs/P22-late-at-the-start-of-a-flood.md). It held in run 172 |

In run 160, as in 134, the risk replicas collected their heaps during the flood, for a second each, on the one processor that this act leaves to all replicas. That may be the cause, but it is not proved.

## What changed in the outsider

- **Margin** is worked out for every account on the perpetuals, from its own responses and the marks in the feed. New orders, withdrawals and answers are held against it. No healthy account may be liquidated, and every other must be. This is checked in every run from 140 on.
- **Three price feeds** (`price_feeds=3`). Two send about a price a second for each book. The third is ten times as quick, and is in turn sound, halved, doubled, stuck, late, ahead or dead.
- **Firms that reject** one report in twenty with a BusinessMessageReject, and resend those (`firms_reject=1`). Each report must come again unchanged, and no other may.
- **Another cluster's disks** under a sequencer, the snapshotters, a whole machine, and the relays of two (`foreign=1`).
- **Sweeps** from every session at once, which reach the lines of the model that the last check left untried.
- `self-test` plants four more faults, and `self-test-2` three beyond those.

Two checks were changed after they had been used, and a second reader looked at both.

- The first act with a foreign machine counted its relays' halt as `node-exited`, although that halt is designed. It now requires the halt, and a last line that says why. The reader found that sound.
- The check of three feeds follows [the guarantees](../docs/solvency.md#what-three-feeds-guarantee), which changed twice. Up to run 166 it excused a wrong feed that had spoken alone for 6 s, as the rules then did.
  The reader found that in runs 151 to 167 it did not require a price to be taken on which both sound feeds agreed. It does so again from run 171 on.

## Every run

The numbers go on from the last check. The runs had 10 of a machine's 32 processors, two or four of them for the clients, and builds and tests had the others. The commit is the venue's, and was the newest or nearly so.

| | Began | Commit | Arguments of `testing/outsider/run` | Venue busy, % | Load average | Result |
|---|---|---|---|---|---|---|
| 139 | 08:43 | e0f8ffa | `self-test` | 67 to 84 | 37 | Held. All 35 planted faults were caught |
| 140 | 08:46 | e0f8ffa | `self-test-2` | 56 to 76 | 48 | Held. All 36 planted faults that its record allows were caught |
| 141 | 08:47 | e0f8ffa | `price-feeds` | 51 to 69 | 53 | Held, with 858 liquidations. The fund paid $28 |
| 142 | 08:50 | e0f8ffa | `rejected-reports` | 48 to 97 | 64 | **Broken**: `late`, 12,979 times, after every node had been killed. The outage took 9.2 s and the worst wait 11.2 s (P5, D23). All 4,417 rejected reports came again |
| 143 | 08:51 | e0f8ffa | `foreign-disks` | 58 to 90 | 45 | **Broken**: `stuck` and `hashes`, by a witness that had replayed its relays' foreign stream (R29). Also `node-exited`, which was the act's mistake; see above |
| 144 | 08:56 | e0f8ffa | `sweeps` | 75 to 80 | 60 | Held. 55 orders ran out of meetings and 28,599 requests were over their allowance, as the model predicted |
| 145 | 08:57 | e0f8ffa | `wildest seed=601 tls=1 rate=2000 firms_reject=1 price_feeds=3` | 96 to 99 | 111 | Held |
| 146 | 09:01 | e0f8ffa | `wilder seed=602 disks=ext4 tls=1 acts=3 rate=2000 firms_reject=1` | 90 to 99 | 129 | Held |
| 147 | 09:05 | e0f8ffa | `wild seed=603 disks=ext4 tls=1 acts=3 rate=3000 price_feeds=3 firms_reject=1` | 90 to 99 | 103 | Held |
| 148 | 09:22 | e0f8ffa | `two-witnesses-beside-foreign-relays foreign=1 rate=2000 sessions=600` | 54 to 90 | 60 | Held. The act restarts its witnesses, so it could not show R29 |
| 149 | 09:24 | e0f8ffa | `damage` | 63 to 93 | 48 | Held |
| 150 | 09:26 | e0f8ffa | `full-disks` | 54 to 83 | 45 | Held |
| 151 | 09:27 | 62a3617 | `self-test-2` | 57 to 72 | 45 | Held. All 36 planted faults were caught |
| 152 | 09:29 | 62a3617 | `price-feeds` | 48 to 74 | 59 | Held, after the first change to the rule for feeds |
| 153 | 09:32 | 62a3617 | `lost-quorum` | 61 to 78 | 70 | Held |
| 154 | 09:34 | 62a3617 | `tools` | 66 to 74 | 59 | Held |
| 155 | 09:37 | 62a3617 | `twins` | 72 to 90 | 78 | Held |
| 156 | 09:39 | 62a3617 | `clients` | 41 to 84 | 65 | Held |
| 157 | 09:41 | 62a3617 | `outages` | 47 to 98 | 93 | **Broken**: `slow-recovery`. After every node had been killed, one risk replica was ready only after 33 s, where 30 are allowed. The others took up to 21 s, and no order was late |
| 158 | 09:44 | 436a210 | `self-test` | 73 to 86 | 80 | Held. All 39 planted faults were caught |
| 159 | 09:47 | 436a210 | `foreign-disks` | 68 to 89 | 119 | Held, after the fix of R29 |
| 160 | 09:50 | 436a210 | `overload` | 78 to 94 | 93 | **Broken**: `late`, 1,011 times, with waits of up to 3.0 s, all in `flooded` at twice a capacity of 20,000 a second (P22). Queries waited up to 1.6 s |
| 161 | 09:52 | 436a210 | `members` | 65 to 90 | 65 | Held |
| 162 | 09:55 | 436a210 | `upgrade` | 78 to 85 | 43 | Held |
| 163 | 09:58 | 436a210 | `rejected-reports` | 50 to 98 | 61 | **Broken**: `late`, 25,938 times, as in 142. The outage took 12.9 s and the worst wait 15.2 s. Every rejected report came again |
| 164 | 10:00 | 436a210 | `rounds seed=604 acts=15` | 70 to 91 | 56 | Held |
| 165 | 10:02 | 436a210 | `split` | 85 to 94 | 54 | Held |
| 166 | 10:04 | 436a210 | `hostile` | 84 to 96 | 45 | Held |
| 167 | 10:06 | acd3ce8 | `price-feeds` | 59 to 80 | 38 | Held, with the wrong feed heard alone for 15 s |
| 168 | 10:10 | acd3ce8 | `five` | 86 to 93 | 55 | Held |
| 169 | 10:12 | acd3ce8 | `front-end-links` | 72 to 85 | 52 | Held |
| 170 | 10:15 | 7d2aff8 | `self-test` | 76 to 83 | 31 | Held. All 39 planted faults were caught |
| 171 | 10:18 | 7d2aff8 | `wild seed=611 disks=ext4 tls=1 acts=3 rate=3000 price_feeds=3 firms_reject=1` | 97 to 99 | 60 | Held |
| 172 | 10:20 | 7d2aff8 | `overload` | 79 to 95 | 43 | Held. This is one run, and no change was aimed at run 160's waits |
| 173 | 10:22 | 7d2aff8 | `wildest seed=612 tls=1 rate=2000 acts=2 firms_reject=1` | 96 to 99 | 79 | Held |
| 174 | 10:25 | d564211 | `self-test-2` | 58 to 79 | 51 | Held. All 36 planted faults were caught |
| 175 | 10:27 | d564211 | `wilder seed=613 disks=ext4 tls=1 acts=2 rate=2000 price_feeds=3` | 95 to 98 | 80 | Held |
| 176 | 10:29 | b8fab16 | `power` | 66 to 98 | 75 | **Broken**: `late`, 90,495 times, after every node had lost power and the leader its disk. The outage took 14.0 s and the worst wait 16.4 s (P5, D23). Nothing was lost |
| 177 | 10:32 | b8fab16 | `last-copy` | 66 to 96 | 48 | Held. Four responses were truly gone |
| 178 | 10:33 | b8fab16 | `foreign-disks` | 65 to 89 | 31 | Held |
| 179 | 10:36 | b8fab16 | `full-archive` | 73 to 96 | 27 | Held |
| 180 | 10:38 | b8fab16 | `replica-links` | 67 to 94 | 20 | Held |
| 181 | 10:41 | b8fab16 | `fall` | 72 to 86 | 19 | Held |
| 182 | 10:43 | e790ec4 | `self-test-2` | 67 to 78 | 13 | Held. All 36 planted faults were caught |

## The first reproductions

All but those of P1 to P6 were run once, on e0f8ffa. Of 97, 89 said that their bug was gone.

| | Said | Why |
|---|---|---|
| O7, O14 | Present | Their clients keep no window. That is the open part of [O7](bugs/O7-waits-had-no-bound.md) |
| O10 | Present | It counts rejected sweeps as executed, as [its page](bugs/O10-sweeps-cost-nothing.md) says. The quiet trader waited 0.4 s |
| R8, R15, D17 | No scene | As their pages say: the switch is now refused, a method is gone, and one link may no longer carry so many submitters |
| R10, R14 | No scene | Their stand-in for a node lacks a method that has been added. With that one line, both said "gone" on 62a3617 |

## Not run

- `leader`, `sequencer-links`, `relays`, `replicas`, `front-ends`, `tls`, `overload-with-windows`, `way-back`, `witnesses`, `sequencer-pairs`, `snapshotters`, `last-memory`, `failed-fsyncs`, `peak` and `seeded`. Their latest results are those of the earlier checks.
- The earlier runs were not repeated on the later commits, unless the table says so. Only run 182 had the last changes to R29 and F21.
- The outsider has no disk with an abandoned history of the same cluster, no session's Reject, no two feeds or slow ones, and no sums. It does not predict funding, the matching of perpetuals or the size of a liquidation.
  It has no colluding accounts, no delay on its links, no real older build and no soak.
