# 192: The promises, checked from outside

**Problem.** Of the 67 [promises](../docs/promises.md) at c2afe8e, 42 were broken, and the project's own checks had found few of those. Many fixes were then made at once. A model that wrote none of them
was to record what clients send and get while real processes fail, and hold that against each promise.

**What was added.** [The outsider](../testing/outsider/README.md) is now part of the project, and its client follows the documents' new advice on scouts, windows and the time of a price. It gained the kinds of request and fault behind the
known bugs: changes of members and witnesses, lost, full, failing and damaged disks, rate limits, changes of password, hostile and slow clients, a falling market, the way back to an older binary, and the venue's own
library. The new acts showed O1, D14, D15 and R8 before their fixes had landed. A second reading of the documents added promises 68 to 83.

**Outcome.** In no run that was judged was anything lost, repeated, reordered or altered. Five new bugs were found, all of them about time: P9 by a check that was put back, and P10 to P13 by these runs. All but P11 have been fixed. P14 was an error of a check.
Of the older bugs, P3, P5 and C2 still showed, each on full processors.
[383](383-results-of-the-promises-before-0-3-0.md#at-release-020) has each promise's latest result.

## Every run

The runs had 10 of a machine's 32 processors, eight for the venue and two for the clients, or six and four in `hostile`, `overload` and `tls`. Builds and tests used the others, and at a low priority sometimes these too.
The venue polls, so its processors are about 75% busy at any rate, and above 95% they are full. The commit is the venue's. The outsider was the newest at the time, and fixes were landing throughout,
so an early run says little of the last commit.

| | Began | Commit | Arguments of `testing/outsider/run`, or the command | Venue busy, % | Load average | Result |
|---|---|---|---|---|---|---|
| 1 | 14:59 | a73e128 | `self-test` | 56 to 78 | 14 | Held. All 27 planted faults were caught |
| 2 | 15:01 | 9dd182e | `wild seed=101 disks=ext4 acts=5 rate=3000` | 77 to 95 | 19 | Held |
| 3 | 15:03 | 696013d | `leader` | 75 to 89 | 19 | Held |
| 4 | 15:05 | 696013d | `power` |  | 19 | Not made. The outsider was being edited |
| 5 | 15:05 | 696013d | `outages` |  | 18 | Not made. The same |
| 6 | 15:08 | 696013d | `self-test` | 74 to 87 | 17 | Held. With the new kinds of client. All 33 planted faults were caught |
| 7 | 15:10 | 696013d | `members` | 81 to 89 | 35 | **Broken**: `stuck`. An error of the act: a leader could not yet remove itself, and said so. It now can |
| 8 | 15:13 | 696013d | `clients` | 64 to 90 | 27 | **Broken**: `late`, `library-late`, `rejected-in-calm`, `slow-restart`. O1 and P1, which were not yet fixed: the market maker was wedged for 43 s, and the library waited 4.4 s. A front end took 2.2 s to restart |
| 9 | 15:16 | a569101 | `witnesses` | 74 to 97 | 51 | Held |
| 10 | 15:18 | 046664e | `snapshotters` | 67 to 82 | 52 | Held |
| 11 | 15:19 | 046664e | `full-disks` |  | 63 | Not made. An error of the act, which tried to fill a front end's disk |
| 12 | 15:20 | 046664e | `damage` | 86 to 98 | 60 | **Broken**: `node-exited`, `stuck`. D15, which was not yet fixed. The acts after it were not reached |
| 13 | 15:24 | 82edf00 | `hostile` | 80 to 95 | 68 | Held |
| 14 | 15:26 | 9bab5fd | `way-back` | 26 to 86 | 73 | **Broken**: `hashes`, `node-exited`, `stuck`. R8, which was not yet fixed. Both rolls held, with waits of up to 111 ms |
| 15 | 15:33 | e848dd0 | `self-test` | 67 to 86 | 82 | Held. All 34 planted faults were caught |
| 16 | 15:35 | 8bb2fd0 | `tools` | 63 to 90 | 99 | Held |
| 17 | 15:38 | 8bb2fd0 | `sequencer-pairs` | 73 to 96 | 85 | **Broken**: `drop-copy-late`, `feed-late`, `late`, `query-late`. D14, which was not yet fixed |
| 18 | 15:40 | 6ca0184 | `fall` | 85 to 91 | 85 | Held |
| 19 | 15:42 | 657da33 | `wilder seed=1` |  | 86 | **Hung**, and was ended after ten minutes. P10. Its record was not judged |
| 20 | 15:53 | c066c25 | `full-disks` | 53 to 87 | 116 | **Broken**: `alarm-without-damage`. An error of the act: the node that reported an input/output error was one whose disk had been made to fail. The act now allows that. All else held |
| 21 | 15:55 | c6fcb52 | `members` | 73 to 88 | 114 | **Broken**: `drop-copy-late`, `feed-late`, `late`, `not-logged-out`. P11: waits of 9.4 s |
| 22 | 15:59 | 5639f43 | `clients` | 41 to 80 | 138 | Held |
| 23 | 16:02 | 54ab69c | `front-end-links` | 65 to 90 | 146 | **Broken**: `late`. P12: waits of 2.24 s in `front-end-link-narrow`. The other ten acts held |
| 24 | 16:05 | 323f7a5 | `wild seed=102 disks=ext4 tls=1 acts=4 rate=3000` | 90 to 98 | 198 | Held |
| 25 | 16:08 | 765e16d | `damage` | 56 to 97 | 100 | Held |
| 26 | 16:10 | 765e16d | `python3 testing/audit` |  | 28 | **Failed**: `delayed`. An error of the check, which had just been changed ([L12](bugs/L12-the-audits-fifty-milliseconds.md)). The same record passes the mended check, and passed the old one. All 23 forgeries were caught |
| 27 | 16:13 | 765e16d | `overload-with-windows` | 73 to 93 | 24 | **Broken**: `query-late`. P13: 2.8 s, with all replicas on one processor. Orders waited up to 1.75 s |
| 28 | 16:15 | 765e16d | `sequencer-pairs` | 77 to 83 | 42 | Held |
| 29 | 16:17 | 4c98c8a | `wilder seed=1` | 78 to 99 | 37 | Held. P10 had not been fixed yet, and did not show |
| 30 | 16:20 | 4c98c8a | `replicas` | 79 to 90 | 50 | Held |
| 31 | 16:23 | 4c98c8a | `relays` | 75 to 92 | 59 | Held |
| 32 | 16:25 | 4c98c8a | `power` | 70 to 98 | 134 | **Broken**: `alarm-without-damage`, `late`. `late` is P5, for clients that keep no window: up to about 4 s after an outage of 18 s, on full processors. The alarm was an error of the driver, which cut the power before its copy of an old disk had been synced |
| 33 | 16:28 | 20b6a50 | `wilder seed=2 disks=ext4` | 81 to 97 | 83 | Held |
| 34 | 16:31 | 0c230b9 | `outages` | 45 to 99 | 81 | **Broken**: `late`, `query-late`. P5 again, after `everything-killed`, on full processors. The backlog ran into the next act, where risk replicas were 3.9 s behind (C2). The other outages held |
| 35 | 16:35 | bfd7a6c | `power windows=1` | 60 to 98 | 98 | Held. The same faults as run 32, with clients that keep their windows. It does not replace that run |
| 36 | 16:38 | a37b153 | `sequencer-links` | 67 to 84 | 44 | Held |
| 37 | 16:41 | 6be6889 | `front-end-link-narrow,machine-cut-off-but-for-clients,machine-killed,machine-paused,front-end-link-narrow` | 71 to 90 | 81 | Held. After the fix of P12. The worst wait was 1.93 s, which is close |
| 38 | 16:43 | 970c2e8 | `meridian bench workloads/chaos-25.toml` |  | 119 | Passed. The worst wait was 602 ms |
| 39 | 16:44 | 970c2e8 | `meridian bench workloads/chaos-34.toml --layout spread` |  | 114 | Passed. The worst wait was 52 ms |
| 40 | 16:44 | 970c2e8 | `way-back` | 32 to 84 | 81 | Held. After the fix of R8. No wait in either roll passed 116 ms |
| 41 | 16:50 | 67c358d | `tls` | 97 to 99 | 80 | **Broken**: `late`, `not-logged-out`, `slow-restart`. P3, on processors that were full before any fault. The storm of handshakes fed itself, and waits reached 48 s. The client closed its scouts when its own connection failed, which the protocol advises against |
| 42 | 16:53 | 921077c | `members` | 51 to 84 | 23 | Held. P11 had not been fixed, and did not show |
| 43 | 16:56 | 82faf3c | `tls` |  | 23 | Not made. The outsider was in the middle of a merge |
| 44 | 16:56 | 82faf3c | `tls` | 99 to 100 | 34 | **Broken**: `late`, `not-logged-out`, `slow-restart`. With the client mended, and no better: 48 s, and a restart of 5.0 s. At c2afe8e this schedule was broken too, on 12 processors, but its waits were not kept, so it is not known whether they have grown |
| 45 | 17:00 | 6b23732 | `self-test` | 69 to 88 | 17 | Held. On the last code. All 34 planted faults were caught |
| 46 | 17:02 | 6b23732 | `wild seed=103 disks=ext4 tls=1 acts=3 rate=3000 passwords=1` | 95 to 99 | 30 | Held. On the last code |
| 47 | 17:04 | 6b23732 | `leader` | 73 to 89 | 23 | Held |
| 48 | 17:06 | 6b23732 | `wilder seed=1` | 63 to 97 | 21 | Held. After the fix of P10 |

The two chaos workloads ran with the settings that their files name.

## Not run

- Anything at the peak, or with more than 6,000 sessions. `peak`, P3's 32,000 sessions under TLS and `workloads/upgrade-compact.toml` need the whole machine.
- The schedules `five`, `split`, `front-ends`, `replica-links` and `seeded`, for want of time, and the minute without a quorum. Run 37 has three acts of `replica-links`, and `clients` has three of `front-ends`.
- More than one run of most schedules, and most of them on the last code: the whole check takes over an hour, and fixes landed until run 45.
- The outsider starts no twin, moves no node to another address, makes no single fsync fail, and runs for minutes, not hours. It does not model margin, funding or deleveraging, and has no colluding accounts.
  Its links have no delay, and its disks are in memory.
