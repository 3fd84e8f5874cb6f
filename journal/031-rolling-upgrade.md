# 031: An upgrade remembers nothing

**Problem.** Forty processes must be replaced while trading, by a command that may be interrupted at any point, and on
other machines by a service manager that we do not control.

**Options** (reasoned). A progress file can disagree with the cluster after a crash or a manual restart. Instead every
node reports a build ID, a checksum of its jars, and the plan is whoever is not ready or runs another build. Whether a node
may stop is a pure function of everybody's `/status` (`StopSafety`), so `upgrade`, `drain` and `ready-to-stop` share it and
it is tested without processes.

**Order.** Nodes in trouble go first, because the others may not stop without them. Then risk, where a bad binary delays
no order; a node that fails gets its old build back and the roll ends. The leader goes last, so there is one handover.

**What the operator cannot know** is which rules a binary has until it runs. So going back to the older binary while
version 2 is active is not refused beforehand: the first replica stops with its own message and is restored.

**What failed.** After activate, rollback and a roll back to the older binary, `down` and `up` left replicas dead. History
still holds the activation, and only a snapshot from after the rollback gets an older binary past it. The roll takes such a
snapshot first, but in a cold start the replicas ask before the snapshotters listen, and begin at record 1. A replica that
meets unknown rules, having found no snapshot in its first 15 s, now looks again before it stops.

**Limit.** The check and the stop are not atomic. A second failure between them costs time, never a right answer.
