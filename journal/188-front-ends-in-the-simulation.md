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
rather than overfill its rings, and the excuse was taken out. That cure was not complete, as the section below tells.
"No order is shed within a second" failed once desks began, by design, to shed after 100 ms in a lasting overload. It now demands those 100 ms, and
that some request has waited a second, with no calm half second since. Nobody else has yet checked that change.

**Two seeds in 10,000.** At `ee9334c`, of seeds 1 to 10,000 (15,000 runs), 5665 and 8493 failed. In each a burst overflowed the market data rings of both replicas that
served a front end, and three readers were disconnected during another fault. No reader got a wrong message. A trace of the rings showed that most of the output in them was already
certified. The core paused only for *uncertified* output, and market data takes its output in batches, so nobody woke it. In seed 5665 an 8 kB ring filled in under a millisecond, while the role's thread slept.
A real ring has 128 MB, but there too a burst reaches all replicas at once, so a second replica is no defence.

| Option | For | Against |
|---|---|---|
| Only wake a role whose ring is filling up (reasoned) | Two lines | A thread that is woken may still be late |
| The front end fills a gap from history (reasoned) | It also covers the loss of both replicas | Output that was dropped is only in the archive, which lags, and every stream would have to be read back |
| The core always waits for its roles (reasoned) | Nothing is ever lost | A stuck role silences a witness |
| **Wake the role, and let the core wait for it for 50 ms** (`GraceForRole`) | A late role loses nothing, and a stuck or slow one costs one pause | A pause of the core that a role can cause |

With that change alone on `ee9334c`, both seeds pass with no overflow at all. Any change of timing gives other runs, so that proves little. The better evidence is that of the 900 runs of seeds 1 to 600, those in which any
ring overflowed fell from 55 to 13. **At `22a20b1`, seeds 1 to 10,000 all pass** (15,000 runs). Some ring still overflows in 251 of them, and we did not trace why. A ring can still overflow when its role is later than 50 ms,
when the witnesses are silent, or when one record's output exceeds the last quarter or so of it.

**Cost.** A run takes about 0.1 s of processor time, twice what the old page said, because a replica is now several duties.
