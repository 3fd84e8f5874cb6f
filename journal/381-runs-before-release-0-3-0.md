# 381: Runs before release 0.3.0

These are all the runs of [the check](380-the-check-before-release-0-3-0.md), in the order in which they ended. They had six processors, which builds and tests also used, and which were mostly over 90% busy.
So a time that was missed proves little, and the rates are far below peak. From `poison` on, the outsider's nodes ran without the optimising compiler. The commit is the venue's, and the outsider was the newest at the time.

| Commit | Run | Result | Remarks |
|---|---|---|---|
| 0cf14c33 | `self-test-2` | The run could not be made | The outsider's bug as process 1 |
| 0cf14c33 | `flooded,flooded-as-the-leader-dies` | The run could not be made | The same |
| 0cf14c33 | `drills/lost_history` | **2 did not hold** | See the remark below the table |
| 0cf14c33 | `self-test-2 relays=1` | **Broken:** `disconnected`, `drop-copy-late`, `feed-late`, `late`, `not-logged-out`, `query-late`, `rejected-in-calm`, `self-test`, `unserved` | See the remark below the table |
| 0cf14c33 | `drills/lost_history sequencers` | **2 did not hold** | U21 again |
| 0cf14c33 | `flooded,flooded-as-the-leader-dies closes=1 windows=1 seed=3801 relays=1 rate=8000 sessions=600 perpetual_sessions=600 read_back_percent=10 followers=1 client_cpus=2` | **Broken:** `disconnected`, `late`, `rejected-in-calm`, `shed-early` | No close was shed of 49,600 that were protected. The first form of `shed-early` was too strict, and the rest came before any fault |
| 0cf14c33 | `drills/pages` | No verdict | Stopped, since its Alertmanager was not properly installed |
| 25fd29ef | `drills/pages` | **3 did not hold** | All pages came, `DiskFillsSoon` 328 s before orders were refused, and nothing was lost on a full disk. Two failures were U30. The third was the drill's, which ordered only after the index had timed out |
| 25fd29ef | `drills/web` | **1 did not hold** | The drill did not subscribe again after a refusal. All 2,576 books and 685 trades were right |
| 25fd29ef | `poison seed=3802 relays=1 rate=2000 sessions=300 closes=1` | **Broken:** `alarm-without-damage` | The act had not declared the fences for its own planted exception. There was no other |
| 25fd29ef | `sql seed=3803 relays=1 rate=3000 sessions=300` | Held |  |
| fbb87245 | `drills/migration` | **2 did not hold** | The drill misread the output of `account`. All else held |
| fbb87245 | `drills/lost_history` | Held |  |
| fbb87245 | `wild seed=3804 rate=2000 sessions=300 disks=ext4 acts=3 funding_seconds=1 price_feeds=3 closes=1 relays=1` | Held |  |
| 6466998e | `rounds seed=3805 acts=15 closes=1` | Held |  |
| 6466998e | `power seed=3806 rate=1500 sessions=300 tls=1 relays=1 library=1 funding_seconds=1 closes=1` | **Broken:** `late`, `library-late`, `slow-recovery` | During a full build. A sequencer's JVM took 25 s to start. No answer was wrong |
| ea07544c | simulation, 1,000 seeds from 380001 | Passed |  |
| a3b6424d | `backups object_store=1 seed=3807 rate=2000 sessions=300 relays=1 closes=1` | **Broken:** `backup-ended`, `fills-disagree`, `hashes`, `model`, `query-late`, `stuck`, `unanswered`, `unreconciled` | The act had not made its bucket, and it took a relay from the only risk replica |
| 2ca407f0 | `chaos --seed 380001 --runs 6` | 6 of 6 seeds passed |  |
| 2ca407f0 | `wildest seed=3808 rate=1500 sessions=300 relays=2 closes=1 acts=2 firms_reject=1 firms_count_on=1` | Held |  |
| d60a11df | `safeguards seed=3809 closes=1` | Held |  |
| d60a11df | `failed-fsyncs seed=3811 rate=1500 sessions=300 relays=1` | Held |  |
| d60a11df | `backups object_store=1 seed=3807 rate=2000 sessions=300 relays=1 closes=1` | **Broken:** `fills-disagree`, `hashes`, `model`, `stuck`, `unanswered`, `unreconciled` | The act left out `--nodes`, which the manual asks for. So the venue never came back |
| 8690ddff | `backups object_store=1 seed=3807 rate=2000 sessions=300 relays=1 closes=1` | **Broken:** `fills-disagree`, `late`, `model`, `turned-away` | Nameless subscribers were refused after the second restore, as U21 has it, so the feed stopped. They now name their timeline. The backlog of 88 s was late |
| 8690ddff | `fall seed=3812 rate=2500 perpetual_sessions=1500 relays=1 closes=1` | Held |  |
| 8690ddff | `backups seed=3814 rate=1000 sessions=200 relays=1 tls=1` | **Broken:** `late`, `slow-recovery` | No answer was wrong, and damage was refused. Backlogs of 87 and 186 s, from clients that keep no window, were late (O7, D23) |
| ee14f98d | `lost-quorum seed=3813 rate=1000 sessions=200 relays=1` | Held |  |
| ee14f98d | `damage seed=3815 rate=1000 sessions=200` | **Broken:** `node-exited`, `stuck` | D15. No answer was wrong |
| 400e5ce7 | simulation, 2,000 seeds from 390001 | Passed |  |
| 0b0e9009 | `leader-parted-from-front-ends,leader-parted-from-two-front-ends,leader-mute,leader-deaf,leader-parted-from-one-peer,leader-disk-stalls,leader-killed-as-a-cut-heals,everything-killed seed=3816 rate=2000 sessions=300 relays=1 closes=1` | **Broken:** `late` | The seven faults of the leader cost at most 0.6 s. Only the backlog after every node was killed was late, by about half a second |
| 0b0e9009 | `self-test-2 relays=1` | Held | All 48 plants were caught |
| a05d25e7 | `index-falls-without-a-risk-replica,feed-dies-with-a-risk-replica,risk-replica-paused,risk-replica-wiped,sound-feeds-fall-silent seed=3817 rate=2000 sessions=200 perpetual_sessions=600 price_feeds=3 funding_seconds=1 relays=1 closes=1` | Held |  |
| c4adddd1 | `drills/migration` | Held |  |
| c4adddd1 | `outsider` | The run could not be made | The flipped `format` healed. Later a replica fenced itself 28 ms after the first of two corruptions, and the act crashed when the second was refused |
| c4adddd1 | `peak` | Held | Unlike the others, this run was at peak: 14.4 million requests at 300,000 a second from 60,000 sessions, with four faults. The worst waits were 154 ms for the leader, 48 ms for a replica and 1,020 ms for a front end |

The first `lost_history` showed U21. The first `self-test-2` that ran shared its processors with that drill: outcomes took up to 35 s, so nine of its plants were lost among real failures of time or met no suitable entry. No answer was wrong.

Also run: the overloaded benchmark of 380; the reproductions and `demo`; and the variants of typed files. The adapted U4 lost its scene once more before it had `set-feeds`.
