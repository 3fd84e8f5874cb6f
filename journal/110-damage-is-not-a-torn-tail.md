# 110: A Raft log that ends short of its own stream has lost data

**Problem.** An independent review looked at two fault tests that their author had changed (`journal/013`).

| Test | Change | Verdict |
|---|---|---|
| `Cluster.stopAndCheckStreams` | Waits until every member has applied the leader's committed entry | As strict. It still demands every acknowledged request of every member, and a member that never applies fails by timeout. It compared only times between members, and now compares writers too |
| `aMajorityOfDamagedLogsIsNotForgottenByRestarting` | Ruins `raft-meta` instead of a log segment | **Weaker.** No test damaged the entries of a majority any more |

So we wrote that test again, with the damage where it matters: one member is away, the other two acknowledge 1,000 requests,
and both get 16 bad bytes in the middle of their open segment. It failed. Ratis cuts a log at its first bad entry, which is
right for a torn tail, and both members believed themselves whole. The three elected a leader without those requests. That is
more loss than we undertake to survive, but we do undertake to *wait* when it can be known.

**Options** (reasoned).

| Option | Why not |
|---|---|
| Count every bad checksum as loss | A power cut can tear all three tails, and a cold start must need no operator |
| Count it as loss if good entries follow, or many bytes | Pages of one unfinished flush can land in any order, and a flush can be megabytes |
| Write the commit index down | A second fsync, or a file that says nothing when it matters |
| **Ask the stream** | Chosen. It is already there, and holds only what was committed and on this disk |

A block does not name its entry, but its time is the latest of all entries so far. So at a start, if the stream's last block is
later than the checkpoint, some entry of the log must be as late. If none is, the member marks itself as having lost data. A
healthy log passes at its last entry or near it.

**What it costs.** A member that is killed while fetching the stream for a peer's checkpoint also counts itself as lost. That
matters only if a second has lost data too, and then errs towards waiting. The stream is not fsynced block by block, so after a
power cut it may vouch for less than was acknowledged. `journal/014` closes that gap.

The changed test stays, under a true name: `aMajorityOfLostTermsIsNotForgottenByRestarting`. Both now also fail as soon as
anybody leads.
