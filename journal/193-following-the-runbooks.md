# Following the runbooks

Each runbook was followed as written, on the layout of `deploy/cluster.toml` with one relay on each machine: 15 nodes, and 16 once a front end had been added. They ran from the release archives, with TLS, while simulated traders
sent about 250 requests a second. Loopback addresses stood in for the machines, each with its own copy of the cluster file and keys, and signals stood in for systemd. One machine's disk was a small file system of its own.
A reboot was the loss of a sequencer's shared memory. Archives and retention were set small, so that their limits were reached.

| Runbook | What was done | Result |
|---|---|---|
| A front end in trouble | Drain and restart; the commands for two copies that differ; adding one | As it says |
| A misbehaving trader | All three ways to stop one, and back | As it says, but a refusal was reported as silence ([S25](bugs/S25-a-refusal-was-reported-as-silence.md)) |
| A fenced replica | All four steps, and the practice | As it says |
| A full disk | Filled the disk of a sequencer, a relay, a witness and two front ends; made room; lowered `retain_mb` | As it says |
| Keys | Revoked an operator's and a node's; replaced the authorities | `status` did not warn before the list was copied ([S27](bugs/S27-a-revocation-that-reached-nobody.md)) |
| Lost quorum | One dead and one rebooted; two disks lost; putting back; records lost for good; a relay without a majority; two witnesses down; no snapshot left | One step threw away undelivered output ([S26](bugs/S26-the-runbook-threw-away-undelivered-output.md)). Two more were mended: it did not say to start the other replicas when witnesses stay at loading, and it allowed hashes to be compared at a number before the saved state |
| A negative insurance fund | Made a shortfall of 4.9 million, and covered it | As it says |
| Overload | `cancel-only`, `transfer`, `drain` and the view of processor time | The commands work. The venue was not overloaded |
| Replacing a machine | Six nodes to a new address, with their keys revoked; then its witness and relay came back | As it says. It had left out `meridian keys` for a machine that keeps its address |
| A suspect index price | One wild price; a wrong index put right | As it says |
| Undelivered output | Let it come near its end; raised `undelivered_keep_s` | The event is in `status --json`, and not in `status`. Mended |
| Upgrade and rollback | Rolled all nodes up from the previous release, switched the rules and rolled them back, and took two replicas back | As it says. The roll took 111 s |
| A venue near its capacity | Raised it with heaps that were too small, and with larger ones | Refused, and then accepted |

Where a runbook says to restart nodes one at a time for a new setting, they were restarted together, in the course of another runbook.

## A second pass

Most of the steps that had been left out were then followed on 15 nodes with TLS, among them a spare matching replica.

| Step | Result |
|---|---|
| Records lost for good, with the snapshotters' snapshots lost too | As it was written, no replica or front end became ready ([S26](bugs/S26-the-runbook-threw-away-undelivered-output.md)). As it is now, all were ready in 12 s. Each archive kept its 40 `.undelivered` files, and had no gap |
| A `throttled` session | As it says |
| A node's key really expires | `status` warned, and then showed the node as down, which the runbook now says. It was ready again with a new key and no restart |
| A fenced sequencer, which led | As it says |
| Replacing a witness with a spare | As it says |
| The old machine's sequencer and front end come back | Trading went on. The gateway replicas reported the front end. The sequencer took no part, and no event named it |
| Moving `stream-archive/` | A sequencer and a relay carried on. The run ended before they needed a new one |
| Witnesses that all differ | Two were made to misplace a switch, in opposite directions. Each was outvoted at its own record, and came back by itself. The replay for want of any majority was not reached |

These were not done: the console's own pages and the alerts, which have tests; the events in the first runbook's table; and two copies that really differ.
