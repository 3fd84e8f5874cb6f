# 165: Snapshotters that also serve take turns, and stop only to copy

**Problem.** In the compact layout the two risk replicas are the snapshotters. Every snapshotter used to stop at every marker while it verified its state and wrote it to disk. Nobody would
liquidate or answer queries meanwhile. And the benchmark lets no risk replica be more than 2 s behind, even if the other is current.

## Who stops

| Option (all reasoned) | Against |
|---|---|
| Alternate by the marker's number | The one whose turn it is may be down |
| Save from a second core, loaded from the last snapshot and replayed | Nothing stops, but it costs most of another core's work, and a snapshot for a loading replica would take 20 s |
| **The one that asked for the marker saves it, and the other copies the file** | They must agree when to ask |

The core already accepts only one successor to each marker, so the sequence is the lock. A snapshotter asks its peer whether it is done with the last marker before it proposes the next.
`SnapshotTurnsTest` found the hole in the first version: an operator's request at a snapshotter went straight into the sequence, and both stopped in every seed. A replica that was still behind its own marker would have been another.

With risk and snapshots on the same two replicas, no risk replica is left to hold a second copy while one is away. One witness now does, after five minutes, so that a restart does not make it copy.

## How long

The machine was shared and busy, so these are on the high side. The state was that of `crash.toml`, with 1.7 million open orders and 1.5 million positions, and gave a snapshot of 77 MB.

| | Processor time |
|---|---|
| Verifying, which came first | 0.85 to 1.3 s |
| Encoding | 1.0 to 1.6 s, of which 0.6 to 0.7 s is following links |
| Writing to the disk, in a running venue | 0.3 to 0.4 s more on the clock |

Verifying walked the same records as encoding, which checks their seals and their sum as well. What else it covered is scrubbed every 5 s. So it is gone, and the disk is written after the core has gone on.
That leaves the encoding. Before verifying was dropped, a run at full size on a starved machine stopped for 1.4 to 6 s, and failed with `RISK_BEHIND`.

We also built encoding on a second thread (`experiments/snapshot-stop`). It took 0.93 to 0.98 s against 0.92 to 1.10 s on one, which is not worth the code.

**This does not scale.** At about three million open orders the stop reaches 2 s, and sooner on a machine that is short of processors. Copying the state's slabs as they are, and encoding the copy, should take a fifth as long (reasoned), for
twice the memory. That needs a way to copy a core.

## The archive

The core's thread used to write a batch itself when the disk was one behind. Now up to eight batches queue, and then the core pauses. Dropping output would keep risk current, but two replicas on one slow disk would drop the
same, and the gap could never be filled.
