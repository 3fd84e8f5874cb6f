# Runs of the outsider for 0.3.0

These are all the runs of [the check](300-the-check-of-release-0-3-0.md), in the order in which they ended. They shared 12 processors with builds and tests, and those were mostly over 80% busy.
So a time that was missed here proves little, and the rates are far below peak. Runs with `migrate` used the outsider of a8213a42, and those with `poisoned` a core that throws on one quantity. Neither act is in the repository.

| Commit | Schedule and options | Wrong answers, or checks that failed with them | Times missed | Why |
|---|---|---|---|---|
| a merge before 16bf1bdb | `self-test` | `model`, `retracted`, `self-test` | `late`, `query-late`, `rejected-in-calm` | The outsider's own mistakes, on 8 full processors |
| a merge before 16bf1bdb | `self-test sessions=400 rate=2000 limits=0 settings=warm_up_ms=0 relays=1 keep_record=1` | `self-test` | none | One plant needs `limits=1`, and the other showed that fees went unchecked |
| 16bf1bdb | `short` | `model` | `late`, `library-late`, `slow-recovery`, `slow-restart` | Fresh orders expired. The schedule then ended by killing every node |
| 41460247 | `self-test` | none | none |  |
| fd8baa3a | `short` | none | `slow-restart` |  |
| a8213a42 | `leader-killed,replica-killed,migrate,leader-killed,front-end-killed tls=1 followers=1 disks=ext4 library=1 rate=2000 sessions=300 relays=1 funding_seconds=1 seed=801 settings=segment_mb=1,snapshot_every_messages=20000,retain_messages=20000,recent_output_mb=8,warm_up_ms=0` | `stale-price`, `wrong-mark` | `drop-copy-late`, `late`, `library-late`, `slow-restart` | The old checker lacks the new rule for prices |
| 1974214c | `lost-quorum seed=802 rate=1500 relays=1` | `model` | none | A fresh order expired |
| fdf856db | `price-feeds seed=803 rate=2000 perpetual_sessions=400 relays=1` | none | none |  |
| 3ad2d7ab | `full-disks seed=804 rate=1500` | `fills-disagree`, `model`, `turned-away`, `unanswered` | none | False `history_lost` |
| 67863eab | `foreign-disks seed=805 rate=1000` | `fills-disagree`, `model`, `turned-away`, `unanswered`, `unreconciled` | none | False `history_lost` |
| 82b381e4 | `rejected-reports seed=806 rate=2000 relays=1` | none | none |  |
| 82b381e4 | `followers-lose-their-disks seed=802 rate=1500 relays=1 sessions=600 keep_record=1` | `turned-away`, `unanswered` | none | False `history_lost` |
| 82b381e4 | `safeguards seed=807` | `fills-disagree`, `model`, `turned-away`, `unanswered`, `unreconciled` | none | False `history_lost` |
| a8dbd948 | `poisoned,witnesses-wiped-in-turn,poisoned-and-all-killed,risk-replica-wiped seed=808 rate=1000 sessions=200 relays=1 settings=warm_up_ms=0` | none | none |  |
| 129736cb | `lost-quorum seed=802 rate=1500 relays=1 keep_record=1` | none | none | Its first failure had not yet been mended |
| 30d388c1 | `full-disks seed=804 rate=1500` | none | none |  |
| 277aecbd | `foreign-disks seed=805 rate=1000` | `model` | none | The model's mistake about a withdrawal |
| 277aecbd | `safeguards seed=807` | none | none |  |
| 277aecbd | `power seed=809 rate=2000 sessions=600 tls=1 relays=1` | `model` | `drop-copy-late`, `late`, `slow-recovery` | A fresh order expired |
| 277aecbd | `sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed seed=810 rate=1500 sessions=1000 relays=1 hold=1 library=1` | `model` | none | The model's mistake about a withdrawal |
| 277aecbd | `wild seed=811 rate=2000 disks=ext4 acts=3 funding_seconds=1 firms_reject=1` | none | none |  |
| 2055f098 | `self-test-2` | none | none |  |
| 2055f098 | `hostile seed=812 rate=2000 relays=1` | none | none |  |
| 52699d21 | `last-copy plants=1 seed=813 rate=3000 relays=1` | none | none |  |
| 4858bf86 | `full-archive seed=814 rate=4000 relays=1` | none | `late` |  |
| 61c3dfb7 | `front-end-and-leader-paused,front-end-and-leader-paused,leader-killed,replica-corrupted,front-end-killed tls=1 seed=815 rate=5000 sessions=1000 relays=1 library=1` | none | `slow-restart` |  |
| a66df77c | `wild seed=816 rate=3000 disks=ext4 acts=3 funding_seconds=1 price_feeds=3` | `never-arrived`, `not-read-back`, `turned-away` | `late` | The archive's loss |
| a66df77c | `replicas seed=817 rate=8000 sessions=1000 relays=1` | `alarm-without-damage`, `never-arrived`, `not-read-back`, `turned-away`, `unserved` | none | The archive's loss |
| 7fecd4f1 | `leader seed=818 rate=5000 sessions=1000 relays=1` | none | none |  |
| 7fecd4f1 | `wild seed=816 rate=3000 disks=ext4 acts=2 funding_seconds=1 price_feeds=3` | `never-arrived`, `not-read-back`, `turned-away` | `late`, `query-late`, `rejected-in-calm`, `slow-recovery` | The archive's loss |
| 7fecd4f1 | `sequencer-links seed=819 rate=3000 sessions=600 relays=1` | none | none |  |
| 42c0d7da | `replicas seed=817 rate=8000 sessions=1000 relays=1` | none | none |  |
| 09781a6c | `wild seed=816 rate=3000 disks=ext4 acts=3 funding_seconds=1 price_feeds=3` | none | none |  |
| f76aac8c | `sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed,sequencers-killed seed=810 rate=1500 sessions=1000 relays=1 hold=1 library=1` | none | none |  |
| b693ba88 | `poisoned,witnesses-wiped-in-turn,poisoned-and-all-killed,risk-replica-wiped seed=821 rate=5000 sessions=400 relays=1 settings=warm_up_ms=0,recent_output_mb=8` | none | `late` |  |
| a8213a42 | `leader-killed,migrate,leader-killed,witnesses-wiped-in-turn tls=1 followers=1 disks=ext4 library=1 rate=1000 sessions=200 relays=1 funding_seconds=1 seed=822 settings=segment_mb=1,snapshot_every_messages=20000,retain_messages=20000,recent_output_mb=8,warm_up_ms=0` | `model`, `stale-price`, `wrong-mark` | `drop-copy-late`, `feed-late`, `late`, `library-late`, `query-late`, `slow-recovery` | The old checker lacks the new rule for prices |
| b693ba88 | `overload-with-windows seed=823 relays=1` | none | `late`, `query-late` |  |
| a8213a42 | `leader-killed,migrate,leader-killed,witnesses-wiped-in-turn tls=1 followers=1 disks=ext4 library=1 rate=1000 sessions=200 relays=1 funding_seconds=1 seed=822 settings=segment_mb=1,snapshot_every_messages=20000,retain_messages=20000,recent_output_mb=8,warm_up_ms=0` | none | `drop-copy-late`, `late`, `library-late` |  |
| 24fd7a19 | `power seed=831 rate=1500 sessions=400 tls=1 relays=1 library=1 funding_seconds=1` | none | `late`, `library-late` |  |
| 24fd7a19 | `wild seed=832 rate=3000 disks=ext4 acts=3 funding_seconds=1 price_feeds=3 firms_reject=1 passwords=1 slow_readers=1 library=1` | none | none |  |
| 5b2bb7bb | `leader-killed,replica-corrupted,machine-cut-off,front-end-paused,witnesses-wiped-in-turn seed=833 rate=10000 sessions=1000 relays=1 tls=1 settings=recent_output_mb=8` | none | none |  |
| 5b2bb7bb | `safeguards seed=834` | none | none |  |
| 1b9e7ac6 | `lost-quorum seed=835 rate=1500 relays=1` | none | none |  |
| 315578b7 | `power seed=841 rate=1500 sessions=400 tls=1 relays=1 library=1 funding_seconds=1` | none | `late`, `slow-recovery` |  |
