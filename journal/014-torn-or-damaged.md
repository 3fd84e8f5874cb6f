# 014: A mark and the shape of the tail tell a torn write from damage

**Problem.** `journal/110` asks the stream whether the Raft log is too short, but the stream files lag by up to 100 ms and can
be lost themselves. With them removed and two logs of three damaged, a leader was elected without 1,000 acknowledged requests.
That happened with bad bytes, with a page of zeros and with a shortened file (`DamagedLogTest`).

We also tried closed segments, which no test had damaged on two members. Ratis refused the whole log, and we set all of it
aside. So damage *behind* the checkpoint, where nothing is lost, stopped the venue. Damage ahead of it threw away the good entries
before it, and an override then went on from the laggard's log.

**Options** (reasoned; only the chosen were built).

| Option | Verdict |
|---|---|
| Every bad checksum is a loss | A power cut tears all three tails, and would need an operator |
| A second fsync that records the first | Exact, but an order would wait for two |
| Later entries record what was synced | They go with the tail that they should vouch for |
| **A mark in mapped memory, set after each fsync** | Catches any kind of loss. Exact after a kill; up to 250 ms behind after a power cut; never ahead |
| **The shape of the tail** | Ratis writes over zeros, so a torn entry has a sector that is still zeros. etcd reasons so about its log. Needs no memory, but is blind to damage that zeroes or shortens |

Each of the last two covers what the other misses, so we use both, and keep the stream's check. What is left is damage that
looks like a tear *and* lies in the last 250 ms before a power cut. No reading of one disk can tell those apart.

`LogRepair` reads the log before Ratis, which used to cut it first and so destroy the evidence. It drops damaged segments that
the checkpoint covers. Otherwise it marks the member as lost, and keeps the term, the vote and every entry before the damage.

**Checked.** On a segment that Ratis wrote, none of 20,000 random subsets of a write's sectors was called damage. Every flipped
bit was, except in the last entry's length (`SegmentScanTest`). Five of `DamagedLogTest`'s seven cases failed before the change.
No real power was cut.

**What it costs** (not measured). One store for each fsync, a page fault and a background fsync four times a second, and a
second reading of the log at each start. A crash in the middle of Ratis's cutting back a deposed leader's entries looks like
loss, which errs towards waiting.

**Found on the way, by reading.**

| Fault | Fix |
|---|---|
| `raft-lost` was removed when the log had caught up in memory | It waits for the disk. No test can show it without a power cut |
| Two wiped members, wrongly started as a new cluster, counted as intact and would have followed a laggard | Beside a log with entries, they count as lost (`RejoinGuardTest`) |
| A follower that reopened its log with appends queued waited for them for ever, and acknowledged nothing more | It forgets them. Not provoked |

**Wrong guess.** That an entry which reaches the zeros is torn. A damaged length reaches them too, so we also look for an intact
entry before them.
