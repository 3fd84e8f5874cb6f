# 372: Backups

## The problem

The only backup was a copy of a stopped node, and the venue never stops.

## Who takes it

| Option | Verdict |
|---|---|
| A role of the snapshotters | A slow store would share a process with a core, and its key would lie on every such machine |
| A node of its own, like the history | It would have `/status` and alerts for nothing. But every cluster file changes, and a single backup would need a node |
| Copy the files of a relay and a snapshotter | They are reused and written over while they are read |
| A tool that reads through the peer ports, as `replay` does | Chosen. It needs no change of any node or link |

It runs no core. Its proof comes from asking the matching replicas for their hash at the end of each part, and whoever restores does the replay.

## What a restore writes

The first plan was that of the migration: replay to the end, write one snapshot, and begin an empty stream. That loses the audit trail, and an SQL history that is a second behind could never catch up.
So a restore writes what a stopped cluster would have had: the stream that the venue still kept, two snapshots, the kept output and a checkpoint. Replicas then start as they always do, also past a rejected record.
The checkpoint's table of sessions comes from the core, which counts the same logins and requests.

**To a number.** Rounding down to a whole block was simpler, but a deposit shares its block with a tick, and "up to that deposit" would have left it out. The last block is cut, and gets a digest of its own.

**One history in each place.** Keeping every branch would need the timeline in each name, and a choice at each restore. The backup refuses to go on when the venue's next block does not follow its last, and the old place remains as the record of what was lost.

**A manifest.** Without one, a backup that has lost its last object looks whole.

## What we got wrong

A part can be stored, and the process killed before the manifest. A restore ended at the manifest, the restored venue went on into the same place, and two parts would then begin at one number, both following from the block before.
Reading the code showed it. Such a part now counts as stored (`DamagedBackupTest.aPartThatWasStoredJustBeforeACrashCounts`). For the same reason no snapshot or chunk is copied that lies beyond the stored stream.

## The client

AWS's SDK with the JDK's HTTP client adds 34 jars. A command's start took 0.45 to 0.57 s of processor time with them and 0.45 to 0.52 s without, in three turns each. The SDK is given its key, region and defaults,
since it would otherwise ask the machine's metadata service. Only SeaweedFS 4.18 has been tried.

## One run under load

`testing/backup/under-load` ran `spot.toml` with another seed and a phase of 100 s, at 40,000 requests a second on six shared processors, with a killed leader. The benchmark passed.
The backup took 8 s of processor time in 150 s, and 211 MB for 4.6 million records. `--verify` took 8 s, a restore of 14 nodes 9 s, and their start 34 s.
At that pace the default of a snapshot every 600 s would cost five minutes of replay after a peak. The plain `spot.toml`, run earlier on fuller processors, showed nothing, because the load itself was late.
At peak, on 32 processors, `peak.toml` passed beside a backup, which took 21 s of processor time and 1,203 MB. Its p99 was 98.8 ms, against 79.9 ms without the backup and without the checker.
That is one run of each, and misses the goal of 10%. The backup shared the nodes' disk and processors.

The outsider restored twice under load, and read back every response and report unchanged. Its clients keep no window, and their backlog was late on the cold nodes after each restore, as in [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md).
