# 106: Following the runbooks found two ways to be stuck

**Problem.** Every recovery had a test, but nobody had done one as an operator would. We ran `deploy/cluster.toml` from the
release archive on a bare Java 17 runtime, with TLS and three loopback addresses, and broke it by hand.

**A new machine at a new address could not join.** Nodes read addresses only at start, and the documented cure was a rolling
restart. But with one of three sequencers dead, neither survivor may restart. The newcomer sat at sequence 0, since the leader
kept calling the old address, and its machine's replicas heard from no witness but their own.

| Option | Why not |
|---|---|
| Require the old address | Not always in the operator's power |
| Look up host names on every connection | Blocks a duty thread, and does nothing for plain addresses |
| Put addresses in the sequence | They are needed in order to reach the sequence |
| Read the whole cluster file again | Every component would have to cope with nodes and settings that change |

We forward instead: components keep the addresses that they started with, and the network looks each new connection up in a
table that `meridian readdress` replaces. A node refuses if its file is not the operator's. The price is that the old machine
is no longer kept out by its address, so the runbook's first step is to make sure of it.

**`override` waited for ever.** With two disks of three lost, both empty sequencers were overridden and no leader came. The test
of this passed, because it restarted the survivor too. Ratis has a guard of its own: a candidate that has seen a commit ignores
votes from empty logs, and a restart makes it forget that it has. An overridden member now reports the declared end of history
with its vote. We left Ratis's guard in force everywhere else.

**What stays bad.** If the surviving sequencer is behind the relays, what clients were told cannot be put back, although the
relays hold every byte. They halt rather than take the new history, which is right, and the runbook's way on is by hand.
