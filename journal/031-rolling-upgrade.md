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

**How long it takes.** One run: 41 nodes, 36 of them replicas, a million resting orders, 15,000 sessions, 40,000 messages a
second, ZGC, on a machine that others were overloading. The roll took 231 s against a budget of 190: 3.5 to 17 s a replica
while the load ran, and about 3.1 s after it ended (1.0 s to start the JVM, 1.4 s to load the snapshot, 0.7 s to replay).
Nobody was fenced and nothing was unanswered, but the worst wait during the roll was 1,977 ms, and the run failed on
outcomes later than 2 s in the warm-up before it. To keep replay short the roll asks for a snapshot every 500,000 messages.
Starting the new JVM before stopping the old one would save up to a second a node; we have not tried it. Later rolls are in 083.

**Limit.** The check and the stop are not atomic. A second failure between them costs time, never a right answer.
