# 188: Front ends in the simulation

**Problem.** The simulation knew one role for each process, and clients that spoke to replicas. It passed 1,500 runs as soon as front ends were
added, which said little: its load never ran out of credits, and its clients hid most mistakes by logging in again.

**What was added, and why.**

| | Because |
|---|---|
| Both layouts, by seed | In the compact one, a single fault takes a witness and three roles |
| Credits and backlogs in miniature, and a flood | Otherwise no request ever waits for a turn |
| Bits flipped between replicas and front ends | Nothing else reaches the checksum |
| A trader that quits, perhaps as its front end dies | A client that comes back ends its old login itself, so a session that nobody logs out went unseen. The planted bug was missed in 300 seeds until both happened at once |
| A trader that is disabled, or whose password changes, and goes on trying | It reaches the second check of a password |
| Twins of front ends and gateway replicas | They share a desk's address and a node's ID |
| No client hears of a record that two witnesses cannot have seen | A planted answer before certification was missed in 1,000 seeds by comparing balances, since uncertified state is nearly always right |
| One replica's fault disconnects nobody; nothing is left in flight | These are new promises, and a leak shows nowhere else |

**What it found.**

- A front end's twin could hide its announcements for a whole timeout, since a replica sees only a node's newest. Its sessions were then ended.
  Desks now announce themselves eight times in a timeout, at random intervals.
- In the compact layout, a witness that ran twice stood down, because it was also a gateway. A gateway replica has no reason to any more.
- A request's wait was counted from the start of the last cycle, so an order was shed after 996 ms and not a second.

**Checks that changed.** "One replica's fault disconnects nobody" failed on a seed in which a burst of orders had overflowed the miniature rings of
two other replicas, just before a fault of one millisecond. Such runs were excused for a while. Then the foremost witness learnt to wait for the others
rather than overfill its rings, and the excuse was taken out. **That cure is not complete.** At `ee9334c`, of seeds 1 to 10,000 (15,000 runs), 5665 and 8493 fail. In each a burst overflows the market data
rings of both replicas that serve a front end, and three readers are disconnected during another fault. The rings are a few kilobytes here,
and no reader got a wrong message.
"No order is shed within a second" failed once desks began, by design, to shed after 100 ms in a lasting overload. It now demands those 100 ms, and
that some request has waited a second, with no calm half second since. Nobody else has yet checked that change.

**Cost.** A run takes about 0.1 s of processor time, twice what the old page said, because a replica is now several duties.
