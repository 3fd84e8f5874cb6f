# 195: Two hundred rounds of faults

**Problem.** Nothing that was acknowledged may be lost, and no operator needed, in at least 200 rounds of random faults on real processes. `RandomFaultsTest` has sequencers alone, in one JVM. The outsider's `wilder` takes a minute for a round, and never wipes both snapshotters.

**What was added.** The outsider's schedule `rounds`. A round is one to four overlapping kills, pauses, partitions, power cuts of an ext4 file system and wiped disks, sometimes in the middle of a change of members. Then all is mended, every node must be ready within 30 s, and new records must be certified.
After the last round the checker judges all that the clients saw, as for any schedule. So recovery has a verdict for each round, and loss has one for each run.

**Outcome.** In 220 rounds nothing was lost, repeated or altered, and no round needed an operator. A change of members that a fault had interrupted was asked for again, as the documents say. One round recovered late, in 38 s, which led to [D22](bugs/D22-slow-handshakes-between-nodes-were-given-up.md).
Of the rounds, 113 had a power cut and 22 a wiped sequencer. 33 changed the members, and in 22 of those the leader was killed at the first change and another was elected within 5 s. 38 began by wiping snapshotters, 11 of them both.

| Run | Options | Code | Rounds | Requests | The checker's verdict |
|---|---|---|---|---|---|
| 1 | `seed=1` | b9f29601 | 40 | 121,038 | Every promise held |
| 2 | `seed=2 history=0 read_back_percent=0` | with D14, D19, D20 and D21 | 40 | 153,408 | Every promise held |
| 3 | `seed=3 tls=1` | the same | 40 | 304,938 | **Broken**: `slow-recovery` |
| 4 | `seed=4 history=0 read_back_percent=0` | 76efcf11 | 40 | 195,334 | Every promise held |
| 5 | `seed=5` | 76efcf11 | 40 | 218,796 | Every promise held |
| 6 | `seed=3 tls=1 acts=20` | 16840e18, with D22 | 20 | 142,910 | Every promise held |

**What this does not show.**

- The two seconds. A round counts as an outage from end to end.
- Load. There were 500 requests a second from 120 sessions, on six processors that were shared with builds and tests. The nodes ran with `-XX:TieredStopAtLevel=1`, to start sooner.
- The loss of the last copies. One sequencer at most loses its disk in a round, and two witnesses keep their memory in one that wipes both snapshotters.
- Old output, in the runs that wipe both snapshotters. It is gone by design, so they read nothing again at the end, and are judged on what clients heard at the time.
- Any one commit for all the rounds. The table says which code each run had, and none had what came after D22.
- More than 200 different rounds. Run 6 repeats the first half of run 3.

## Every round

The seconds include the faults. `s-a` is `sequencer-a`, and `m-a` is `matching-a`.

### Run 1

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | Recovered | 2 | partition s-d |
| 2 | Recovered | 5 | power cut s-a |
| 3 | Recovered | 3 | members s-b, s-d, s-c; kill the leader s-e |
| 4 | Recovered | 8 | pause risk-a; partition s-d; power cut relay-b1, m-b, risk-b |
| 5 | Recovered | 7 | snapshotters wiped risk-a; power cut s-d; kill feeds-b, feeds-c; partition feeds-b, feeds-c |
| 6 | Recovered | 7 | power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 7 | Recovered | 5 | wipe m-a; power cut relay-a1, m-a, risk-a |
| 8 | Recovered | 7 | power cut relay-b1, m-b, risk-b; power cut relay-a1, m-a, risk-a |
| 9 | Recovered | 3 | power cut relay-c1, m-c |
| 10 | Recovered | 1 | pause m-c; partition m-a |
| 11 | Recovered | 14 | members s-a, s-b, s-c, s-d, s-e; wipe m-a; power cut s-b |
| 12 | Recovered | 8 | power cut s-b; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b; pause relay-b1 |
| 13 | Recovered | 5 | power cut relay-a1, m-a, risk-a |
| 14 | Recovered | 3 | wipe m-a |
| 15 | Recovered | 6 | power cut relay-a1, m-a, risk-a; partition feeds-c; partition orders-b |
| 16 | Recovered | 1 | partition risk-b, risk-a |
| 17 | Recovered | 4 | snapshotters wiped risk-a; kill orders-a; kill orders-a |
| 18 | Recovered | 4 | power cut relay-a1, m-a, risk-a |
| 19 | Recovered | 3 | snapshotters wiped risk-a; pause relay-b1, relay-a1 |
| 20 | Recovered | 3 | power cut s-d |
| 21 | Recovered | 5 | snapshotters wiped risk-a; wipe m-a; power cut s-a |
| 22 | Recovered | 6 | snapshotters wiped risk-a; power cut s-b; partition relay-b1; partition s-b |
| 23 | Recovered | 5 | wipe s-b |
| 24 | Recovered | 5 | power cut s-e; kill s-b |
| 25 | Recovered | 2 | members s-e, s-b, s-a; kill the leader s-c |
| 26 | Recovered | 5 | pause m-c; power cut relay-b1, relay-c1, m-b, m-c, risk-b; power cut relay-b1, m-b, risk-b |
| 27 | Recovered | 3 | kill risk-a, risk-b |
| 28 | Recovered | 5 | kill relay-a1; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b; partition feeds-c, feeds-b |
| 29 | Recovered | 3 | partition m-b, m-a; pause s-e |
| 30 | Recovered | 4 | power cut s-a, s-b |
| 31 | Recovered | 4 | power cut s-a |
| 32 | Recovered | 4 | power cut s-b |
| 33 | Recovered | 5 | power cut s-e; power cut s-e; partition relay-b1 |
| 34 | Recovered | 8 | power cut relay-a1, m-a, risk-a; kill s-b, s-a; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 35 | Recovered | 11 | members s-a, s-b, s-c, s-d, s-e; kill the leader s-a |
| 36 | Recovered | 8 | power cut s-a, s-b, s-c, s-d, s-e; power cut s-d; partition s-d, s-e, s-b, s-c, s-a |
| 37 | Recovered | 7 | kill risk-b; pause feeds-c; power cut s-e |
| 38 | Recovered | 8 | power cut s-e; wipe s-e; wipe risk-a |
| 39 | Recovered | 4 | partition s-e; power cut relay-c1, m-c |
| 40 | Recovered | 10 | wipe s-d; power cut relay-a1, relay-b1, relay-c1, m-a, m-b, m-c, risk-a, risk-b |

### Run 2

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | Recovered | 10 | members s-b, s-c, s-e; wipe s-a; wipe relay-a1; power cut s-b |
| 2 | Recovered | 8 | pause s-b; pause risk-a; power cut s-c |
| 3 | Recovered | 2 | pause orders-b, orders-a; partition feeds-c, feeds-b |
| 4 | Recovered | 5 | wipe m-a; partition relay-c1 |
| 5 | Recovered | 12 | members s-d, s-a, s-e; kill the leader s-b |
| 6 | Recovered | 7 | snapshotters wiped risk-a, risk-b; wipe s-a |
| 7 | Recovered | 3 | power cut s-e |
| 8 | Recovered | 6 | snapshotters wiped risk-a, risk-b; power cut s-d; partition orders-a, orders-b |
| 9 | Recovered | 6 | pause risk-b; wipe s-e |
| 10 | Recovered | 7 | snapshotters wiped risk-a, risk-b; pause s-a; power cut relay-b1, m-b, risk-b |
| 11 | Recovered | 4 | kill s-a |
| 12 | Recovered | 9 | snapshotters wiped risk-a, risk-b; power cut s-e; power cut s-a, s-e |
| 13 | Recovered | 7 | snapshotters wiped risk-a, risk-b; kill risk-b; kill orders-a; pause s-a |
| 14 | Recovered | 4 | kill s-a; partition s-d; power cut s-a |
| 15 | Recovered | 5 | wipe s-e |
| 16 | Recovered | 8 | snapshotters wiped risk-a, risk-b; power cut s-d; power cut s-e |
| 17 | Recovered | 6 | power cut s-a, s-e; partition s-a, s-d; wipe risk-a |
| 18 | Recovered | 6 | snapshotters wiped risk-a, risk-b; power cut relay-a1, m-a, risk-a |
| 19 | Recovered | 6 | wipe s-d; power cut s-d |
| 20 | Recovered | 13 | power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b; power cut relay-c1, m-c; wipe s-e |
| 21 | Recovered | 4 | pause s-d; wipe m-a; pause s-e |
| 22 | Recovered | 9 | power cut s-e; power cut relay-a1, relay-c1, m-a, m-c, risk-a |
| 23 | Recovered | 10 | kill feeds-b, feeds-c; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 24 | Recovered | 5 | partition s-a; kill risk-b |
| 25 | Recovered | 6 | wipe m-a; kill m-b |
| 26 | Recovered | 5 | power cut relay-c1, m-c |
| 27 | Recovered | 13 | members s-c, s-a, s-d; kill the leader s-a |
| 28 | Recovered | 8 | kill risk-b; power cut s-a |
| 29 | Recovered | 1 | pause feeds-c |
| 30 | Recovered | 8 | wipe relay-a1; wipe s-a; wipe m-a |
| 31 | Recovered | 5 | wipe s-c; partition m-b; power cut s-a |
| 32 | Recovered | 11 | members s-c, s-b, s-e; kill the leader s-d |
| 33 | Recovered | 4 | partition relay-a1; kill risk-a |
| 34 | Recovered | 9 | members s-e, s-a, s-d; kill the leader s-b |
| 35 | Recovered | 2 | partition s-e |
| 36 | Recovered | 6 | wipe relay-a1; wipe relay-a1; power cut s-a |
| 37 | Recovered | 5 | members s-b, s-a, s-e; kill the leader s-d |
| 38 | Recovered | 11 | members s-a, s-b, s-c, s-d, s-e; kill the leader s-a |
| 39 | Recovered | 6 | wipe relay-a1; power cut relay-b1, m-b, risk-b |
| 40 | Recovered | 7 | members s-a, s-e, s-d; snapshotters wiped risk-a, risk-b; partition feeds-b |

### Run 3

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | **Recovered late** (D22) | 45 | snapshotters wiped risk-a; power cut s-a, s-d; power cut relay-c1, m-c; power cut s-b |
| 2 | Recovered | 2 | pause s-a |
| 3 | Recovered | 18 | power cut s-c; kill s-b; wipe relay-a1 |
| 4 | Recovered | 21 | power cut s-a; power cut s-a, s-b, s-c, s-d, s-e; kill s-d |
| 5 | Recovered | 18 | power cut s-e; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 6 | Recovered | 9 | members s-c, s-e, s-a; partition risk-b; partition orders-b |
| 7 | Recovered | 12 | partition m-b, m-a, m-c; pause risk-b; power cut s-e |
| 8 | Recovered | 3 | partition s-c, s-a, s-e |
| 9 | Recovered | 9 | power cut relay-c1, m-c |
| 10 | Recovered | 12 | partition s-c; kill orders-a; power cut s-e |
| 11 | Recovered | 14 | pause s-c, s-a; kill s-e, s-a, s-c |
| 12 | Recovered | 11 | pause s-e, s-c; power cut s-a |
| 13 | Recovered | 11 | snapshotters wiped risk-a; kill s-a |
| 14 | Recovered | 9 | kill m-b; kill feeds-b |
| 15 | Recovered | 21 | members s-b, s-c, s-a; kill the leader s-c |
| 16 | Recovered | 12 | pause risk-a; power cut s-a, s-b, s-c |
| 17 | Recovered | 18 | power cut s-a, s-b; wipe relay-a1; power cut s-a |
| 18 | Recovered | 15 | snapshotters wiped risk-a; power cut s-b |
| 19 | Recovered | 23 | members s-e, s-d, s-c; kill the leader s-a |
| 20 | Recovered | 15 | snapshotters wiped risk-a; pause relay-a1; power cut s-c, s-d, s-e |
| 21 | Recovered | 11 | partition m-a; kill relay-c1; power cut s-e |
| 22 | Recovered | 12 | snapshotters wiped risk-a; wipe s-e; wipe m-a |
| 23 | Recovered | 8 | kill feeds-c, feeds-b |
| 24 | Recovered | 11 | snapshotters wiped risk-a; wipe m-a |
| 25 | Recovered | 13 | power cut relay-b1, m-b, risk-b; partition feeds-b; wipe m-a |
| 26 | Recovered | 11 | kill feeds-b, feeds-c; power cut relay-c1, m-c; pause m-a |
| 27 | Recovered | 2 | partition s-d |
| 28 | Recovered | 11 | kill s-d; power cut s-e |
| 29 | Recovered | 11 | snapshotters wiped risk-a; wipe relay-a1 |
| 30 | Recovered | 9 | snapshotters wiped risk-a; partition feeds-c; wipe risk-a; wipe risk-a |
| 31 | Recovered | 12 | kill s-e |
| 32 | Recovered | 9 | pause s-e; power cut s-d |
| 33 | Recovered | 11 | snapshotters wiped risk-a; wipe m-a |
| 34 | Recovered | 3 | partition feeds-b |
| 35 | Recovered | 14 | power cut s-c |
| 36 | Recovered | 28 | kill feeds-c; power cut relay-a1, relay-b1, relay-c1, m-a, m-b, m-c, risk-a, risk-b |
| 37 | Recovered | 19 | snapshotters wiped risk-a; pause feeds-b; kill feeds-c |
| 38 | Recovered | 15 | kill risk-a, risk-b |
| 39 | Recovered | 19 | wipe risk-a; kill s-c, s-d, s-e |
| 40 | Recovered | 21 | kill s-c; wipe s-d |

### Run 4

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | Recovered | 6 | pause s-a; power cut relay-a1, m-a, risk-a |
| 2 | Recovered | 6 | wipe s-b |
| 3 | Recovered | 7 | partition s-c, s-d; kill m-c, m-b; power cut s-d |
| 4 | Recovered | 5 | kill feeds-c, feeds-b |
| 5 | Recovered | 3 | members s-c, s-d, s-e; partition s-e |
| 6 | Recovered | 8 | members s-b, s-d, s-e; kill the leader s-c |
| 7 | Recovered | 9 | kill risk-b; partition risk-a; wipe s-d |
| 8 | Recovered | 10 | kill s-d, s-e; power cut relay-b1, m-b, risk-b |
| 9 | Recovered | 6 | power cut relay-a1, m-a, risk-a; kill m-a; pause orders-a |
| 10 | Recovered | 7 | wipe risk-a; power cut s-b |
| 11 | Recovered | 5 | partition orders-a, orders-b; kill orders-a, orders-b; pause feeds-c, feeds-b |
| 12 | Recovered | 11 | partition s-d; kill s-e; power cut relay-a1, relay-c1, m-a, m-c, risk-a |
| 13 | Recovered | 7 | kill s-d, s-e; partition orders-b |
| 14 | Recovered | 7 | power cut s-d; pause s-d |
| 15 | Recovered | 12 | snapshotters wiped risk-a, risk-b; power cut s-e |
| 16 | Recovered | 2 | partition relay-c1; partition risk-b, risk-a |
| 17 | Recovered | 13 | snapshotters wiped risk-a, risk-b; partition risk-b; kill s-d, s-b, s-e |
| 18 | Recovered | 8 | partition relay-b1, relay-c1, relay-a1; power cut s-d |
| 19 | Recovered | 20 | members s-c, s-e, s-a; power cut s-e; partition s-e; partition s-e |
| 20 | Recovered | 10 | kill s-c, s-a; partition feeds-b, feeds-c; power cut s-a |
| 21 | Recovered | 2 | pause s-a, s-e |
| 22 | Recovered | 8 | power cut s-e |
| 23 | Recovered | 11 | wipe relay-a1; wipe s-c |
| 24 | Recovered | 12 | wipe s-e; pause risk-a |
| 25 | Recovered | 1 | pause s-e |
| 26 | Recovered | 8 | pause m-c; kill relay-b1, relay-a1; kill feeds-b, feeds-c |
| 27 | Recovered | 10 | power cut s-c; kill m-c, m-b |
| 28 | Recovered | 9 | power cut s-c |
| 29 | Recovered | 8 | kill orders-b |
| 30 | Recovered | 22 | members s-a, s-b, s-c, s-d, s-e; kill the leader s-a |
| 31 | Recovered | 5 | wipe relay-a1 |
| 32 | Recovered | 13 | members s-c, s-e, s-d; kill s-e, s-c, s-d; partition s-d, s-e; wipe s-c |
| 33 | Recovered | 9 | power cut s-d; kill s-c; pause m-b |
| 34 | Recovered | 5 | kill relay-b1; power cut relay-a1, m-a, risk-a; pause m-c, m-b, m-a |
| 35 | Recovered | 10 | power cut s-c; wipe s-e |
| 36 | Recovered | 5 | pause s-d; kill feeds-b |
| 37 | Recovered | 14 | wipe s-c; power cut relay-a1, relay-c1, m-a, m-c, risk-a; pause m-b |
| 38 | Recovered | 12 | power cut relay-b1, m-b, risk-b; power cut s-e; power cut s-e |
| 39 | Recovered | 12 | snapshotters wiped risk-a, risk-b; kill s-c, s-d; partition feeds-b; partition risk-a |
| 40 | Recovered | 8 | kill s-d |

### Run 5

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | Recovered | 14 | wipe risk-a; power cut relay-a1, relay-b1, relay-c1, m-a, m-b, m-c, risk-a, risk-b; power cut relay-c1, m-c |
| 2 | Recovered | 8 | members s-c, s-b, s-d; kill the leader s-c |
| 3 | Recovered | 16 | members s-a, s-b, s-c, s-d, s-e; kill the leader s-b |
| 4 | Recovered | 1 | pause m-a |
| 5 | Recovered | 6 | kill risk-a; partition s-c |
| 6 | Recovered | 7 | kill risk-a; partition orders-a, orders-b |
| 7 | Recovered | 6 | snapshotters wiped risk-a; partition risk-b |
| 8 | Recovered | 4 | kill orders-a |
| 9 | Recovered | 7 | snapshotters wiped risk-a; partition relay-c1; power cut s-d, s-e |
| 10 | Recovered | 4 | kill orders-a, orders-b |
| 11 | Recovered | 6 | power cut relay-b1, m-b, risk-b; partition risk-b, risk-a; partition m-b |
| 12 | Recovered | 2 | pause risk-b |
| 13 | Recovered | 6 | power cut s-a; pause feeds-b, feeds-c; wipe risk-a |
| 14 | Recovered | 1 | partition s-b |
| 15 | Recovered | 11 | members s-c, s-d, s-a; power cut relay-b1, m-b, risk-b |
| 16 | Recovered | 8 | power cut relay-a1, m-a, risk-a; power cut s-a |
| 17 | Recovered | 15 | members s-c, s-d, s-e; kill the leader s-c |
| 18 | Recovered | 12 | power cut relay-a1, m-a, risk-a; partition feeds-b |
| 19 | Recovered | 9 | power cut s-d |
| 20 | Recovered | 10 | power cut s-c; partition risk-b, risk-a; wipe s-e |
| 21 | Recovered | 8 | wipe risk-a; power cut s-d; kill m-c |
| 22 | Recovered | 2 | pause s-e; partition s-e |
| 23 | Recovered | 9 | snapshotters wiped risk-a; power cut s-c; power cut s-c, s-d, s-e; pause s-c |
| 24 | Recovered | 19 | members s-a, s-b, s-c, s-d, s-e; kill the leader s-d |
| 25 | Recovered | 12 | snapshotters wiped risk-a; pause s-a; wipe m-a; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 26 | Recovered | 8 | partition relay-a1; pause s-a, s-c, s-e, s-d, s-b; power cut s-d |
| 27 | Recovered | 7 | snapshotters wiped risk-a; pause orders-a, orders-b |
| 28 | Recovered | 8 | snapshotters wiped risk-a; pause m-c; power cut s-c |
| 29 | Recovered | 3 | members s-b, s-e, s-d; kill the leader s-a |
| 30 | Recovered | 33 | members s-a, s-b, s-c, s-d, s-e; kill orders-b; partition feeds-b |
| 31 | Recovered | 2 | partition relay-b1 |
| 32 | Recovered | 3 | members s-c, s-d, s-e; kill the leader s-b |
| 33 | Recovered | 30 | members s-a, s-d, s-e; kill orders-b, orders-a |
| 34 | Recovered | 10 | kill risk-a |
| 35 | Recovered | 15 | snapshotters wiped risk-a; kill feeds-b; partition orders-b; kill risk-a |
| 36 | Recovered | 17 | power cut relay-b1, m-b, risk-b |
| 37 | Recovered | 27 | members s-d, s-b, s-c; kill the leader s-d |
| 38 | Recovered | 14 | power cut relay-a1, m-a, risk-a; power cut relay-a1, relay-b1, relay-c1, m-a, m-b, m-c, risk-a, risk-b |
| 39 | Recovered | 11 | snapshotters wiped risk-a; partition s-c; wipe s-c |
| 40 | Recovered | 1 | partition s-b |

### Run 6

| Round | Verdict | Seconds | Faults |
|---|---|---|---|
| 1 | Recovered | 18 | snapshotters wiped risk-a; power cut s-a, s-d; power cut relay-c1, m-c; power cut s-b |
| 2 | Recovered | 3 | pause s-a |
| 3 | Recovered | 14 | power cut s-c; kill s-b; wipe relay-a1 |
| 4 | Recovered | 15 | power cut s-a; power cut s-a, s-b, s-c, s-d, s-e; kill s-d |
| 5 | Recovered | 16 | power cut s-e; power cut relay-a1, relay-b1, m-a, m-b, risk-a, risk-b |
| 6 | Recovered | 10 | members s-c, s-e, s-a; partition risk-b; partition orders-b |
| 7 | Recovered | 10 | partition m-b, m-a, m-c; pause risk-b; power cut s-e |
| 8 | Recovered | 3 | partition s-c, s-a, s-e |
| 9 | Recovered | 10 | power cut relay-c1, m-c |
| 10 | Recovered | 19 | partition s-c; kill orders-a; power cut s-e |
| 11 | Recovered | 14 | pause s-c, s-a; kill s-e, s-a, s-c |
| 12 | Recovered | 9 | pause s-e, s-c; power cut s-a |
| 13 | Recovered | 9 | snapshotters wiped risk-a; kill s-a |
| 14 | Recovered | 9 | kill m-b; kill feeds-b |
| 15 | Recovered | 20 | members s-b, s-c, s-a; kill the leader s-c |
| 16 | Recovered | 16 | pause risk-a; power cut s-a, s-b, s-c |
| 17 | Recovered | 16 | power cut s-a, s-b; wipe relay-a1; power cut s-a |
| 18 | Recovered | 10 | snapshotters wiped risk-a; power cut s-b |
| 19 | Recovered | 22 | members s-e, s-d, s-c; kill the leader s-a |
| 20 | Recovered | 10 | snapshotters wiped risk-a; pause relay-a1; power cut s-c, s-d, s-e |
