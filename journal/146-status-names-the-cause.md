# 146: `status` names the cause

**Problem.** A replica said "no majority of witnesses agrees" whenever something that it had applied went uncertified for 2 s. That
sent operators to healthy witnesses in two cases, both of which `ReplicaStatusTest` showed before the change.

- *The relays have stopped*, as they do on a full disk. Attestations come through them too, so the last records are never certified.
  When we filled the disk of a quiet cluster no record happened to be in that state, and replicas said that the sequence had stopped.
  Still, nothing in `status` mentioned the disk: the nodes that knew were down.
- *The replica is far behind.* It keeps 1,024 attestations of each witness, the oldest and the newest, and so may replay for seconds between two.

**Choice for replicas.** The witnesses are blamed only if the stream is still growing and a majority has not attested something further on. Otherwise the
replica says that it is catching up, if it is applying records, or else that the sequence has stopped reaching it. When a replica is ready has not changed.
We considered having a live replica report "not ready" whenever it is far behind. That would also take gateways out of service under overload, so we left it.

**Options for a full disk** (the rejected ones were only reasoned about).

| Option | Verdict |
|---|---|
| A node stays up after a failed write, to report it | After a failed write nobody can say what the file holds, and stopping at once is what makes that safe |
| It leaves its last words in a file | On a full disk, and on another machine than the operator's |
| A node with a full disk is not ready | A gateway or witness serves well without a disk |
| Every node reports `disk_full`, and one that needs its disk waits for room when it starts | Chosen |

Under systemd a node that stopped is back in 2 s, and now stays to answer. Without a supervisor, `status` points at the full disk that the
neighbours of a silent node report. We filled the disk under a local cluster, restarted the five nodes that had stopped, and removed the
filler: all 18 were ready within the 15 s that we waited, and traded. "Full" means under 8 MB, so a node that needs more than that to start can still go on restarting;
`DiskNearlyFull` should have fired long before.

**One dead and one restarted sequencer.** The runbook named `override` only for a majority of lost disks. We ran its new section on a local cluster
with traders: we killed the leader, traded, and then killed and restarted one survivor, or both. With one restarted, one override brought trading back; with both, it took one
each. The hashes agreed, and the earlier trade was still there. Starting the dead one with an empty directory also worked, with no override, so the runbook
offers that first.
