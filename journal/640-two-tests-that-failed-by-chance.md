# 640: Two tests of upgrades that failed by chance

Each failed once in a whole build, after passing in many.

## `MissedRollbackTest`: the product was at fault

Both snapshotters lose their disks after a rollback of the rules, and start on the older binary. They can get past the newer rules only by a later snapshot, which a witness saves within three rounds of two seconds.

Eight runs on busy processors all passed. The failed run had taken 14 s in all, so our first guess, the 15 s for which a replica looks again, was wrong. By reading, the replica looked again only if it had found *no* later snapshot.
If the witness had copied one before the rollback, the replica found that one, could not load it, and halted at once. On a quick machine the test rolls back before the witness's first copy.
A case that waits for the copy failed at its first run: the replicas halted 67 ms before and 2 ms after the witness had saved what they needed.

| Option | |
|---|---|
| Look again after any snapshot that needs newer rules | An old replica in a venue that really has the newer rules would take 15 s to say so |
| **Look again while no snapshotter holds a snapshot** | Chosen. That is the very condition on which a witness saves one, and both now ask `Survey` for it. It covers every kind of replica |
| The same with no limit of time | A whole cluster on too old a binary would never stop and say why |

No data was at risk, and systemd would have started the replicas again.

## `MigrationFaultsTest`: the test was at fault

It failed in one of eight runs. The kill had met a snapshotter that had just made its draft, and the test flipped the middle byte of that empty file. The fixture now always has an empty draft, and a file that is too short gains the bad byte.
That also covers the case that damages byte 20 of every Raft segment, one of which could be as new.
