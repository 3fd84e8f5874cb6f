# 350: Ratis gets a log of our own, over the same files

## The problem

[247](247-no-timers-on-the-order-path.md) put 0.7 ms of an order's wait down to Ratis's log and our hand-offs around it, and [218](218-a-quicker-failover.md) half of a takeover. Reading it showed why.

| Ratis's log | What it cost |
|---|---|
| Begins a new segment for every term | A rename, a new file and its zeros, inside every takeover |
| Reads and parses every entry at a start, with a checksum written in Java | 0.7 s of a restart, just after we had read the same files ([054](054-what-a-restart-waits-for.md)) |
| Keeps up to three whole segments on the heap | Work for the collector |
| Tracks each entry as a client's request, and wakes its state machine and its commit thread for each | Two wake-ups at the leader and one at each follower, for nothing that we use |
| Interns every term and index through weak references | Processor time on the consensus thread |

We already reached into it at five places, to swap the file under it.

## Options

| Option | Verdict |
|---|---|
| More reflection into its log | It cannot remove the roll or the second reading |
| A new format that needs no zeros, with a stamp in each sector | It would halve the log's writes. It needs new rules for telling a torn tail from damage, and every test of those (reasoned) |
| Several writes in flight | The disks on which we measure serve one request at a time ([038](038-the-raft-log-reuses-its-files.md)), so it would gain nothing there (reasoned) |
| **Our own subclass of `RaftLogBase`, which writes Ratis's format** | Chosen. Repair, the trace of promise 1 and the tests of damage apply unchanged |

`DiskLog` shows Ratis's state machine only the entries that name members, and tells Ratis of a commit only when one of those is among them. The leader appends straight to the log.
Ratis still keeps terms, votes and members, checks each append at a follower, and counts the copies.

## Result

[The rig](../experiments/sequence-path) ran three sequencers and two relays at 300,000 requests a second, on eight processors of a machine that was busy with other work. These are four pairs, in turns, with nothing changed but the log.

| | Ratis's log | Ours |
|---|---|---|
| Processors | 2.81, 2.91, 3.00, 2.94 | 2.36, 2.64, 2.67, 2.61 |
| Entries a second | 1,812, 1,645, 1,681, 2,044 | 2,083, 1,820, 2,134, 1,721 |
| p50 in ms, which the other work decides as much | 1.83, 2.04, 2.00, 1.63 | 1.51, 1.75, 1.49, 1.89 |

That is 12% less, which is less than we hoped. What is left is mostly the kernel's ([351](351-what-the-sequencers-cost.md)). A takeover's part is in [352](352-failovers-and-restarts.md).

## What went wrong

`DurabilityTest` reported 5,500 orders as sent too early, which is one segment's worth. A new segment was created, its directory was fsynced, and only then was it first written to.
That is durable, but the trace does not show a file's creation, so it took the name for unsynced. The header is now written before the directory's fsync, and the test is unchanged.

## What it costs

About 800 lines in place of 250, and the log's correctness is now ours. `DiskLogTest` checks it against a list through random cuts, compactions and restarts.
