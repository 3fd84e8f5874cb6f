# 013: The sequencer's state lives outside Ratis, and repairs itself by replay

**Problem.** The state is small (24 bytes a session) but the stream that it produces is huge, and both must survive
compaction, a wiped disk and corrupted memory, even the leader's.

**Options** (reasoned). Ratis's own snapshot transfer sends files from the leader, under its lock, to a live server, and
would have had to carry the stream as well. Its state machine is fed each entry once, so a member that went wrong could
only be wiped. Instead Ratis gets an empty state machine, and the `Applier` reads committed entries from the log itself.

**What follows from that.**
- A checkpoint is written only after a majority has confirmed its fingerprint. So one's own is always good, and the
  cure for corruption is to replay from it: no peer, no restart, no vote lost. A peer's checkpoint needs no second opinion.
- When two disagree and the third is dead, both replay. The healthy one loses a moment, and nobody has to judge.
- A member that is too far behind fetches a follower's checkpoint and the stream, and opens a new Ratis server on them.

**Batches, not messages, are what a submitter numbers.** A service message needed some counter; giving it to the batch
covers every kind of input, and a resent batch is skipped without being read. The danger was the opposite one: the leader
drops batch 7, logs batch 8, and 7's resend then looks old. Hence *reigns* (`IngressFrames`): a leader that drops anything
takes nothing more until the client has started again. `IntakeTest` refuses and truncates entries at random to check it.

**Venue time** is set by a majority of clocks. Limiting each step to the time elapsed would also stop a wild clock, but
could not tell an hour's outage from one.

**Measured** at 300,000 a second, on a busy machine: a corrupted leader noticed after 34 ms and had handed over after
79 ms; the worst wait at the relay was 32 ms. A wiped follower with 10 million messages to fetch was ready after 6.6 s,
with no election.

**What failed on the way.**

| Seen in | Cause | Fix |
|---|---|---|
| `FailoverTest`: a restarted member restored 130 times in a minute | The leader compacted past each checkpoint while the member reopened Ratis, which took 400 ms to close | The leader keeps its log for a follower that answers, up to 16 checkpoints; the close no longer waits |
| `RejoinTest`: adding members hung | A follower with no log at all was never told that it was behind | It is |
| `RejoinTest`: no leader after growing to five and losing the leader | Ratis admits a newcomer 1,000 entries behind, and it will not vote until it has the entry that admits it | It must be within 16, and is not ready before it has that entry |
| `RejoinTest`: `members` refused a newcomer that had just started | Our own check came before its first answer | Ratis waits 10 s for it instead |
| `FailoverTest`: requests missing from the stream | The test's fault: it read up to the leader's number before the leader had applied everything | It waits for every member to apply the committed entry |
| `RejoinTest`: two damaged members did not wait | The test's fault: it hit the first entry of a segment behind the checkpoint, so nothing was lost | It ruins the file with the term, which always counts as loss |
| `FailoverTest`: a member that had said it was ready had an empty stream | It was in a dispute, and began its replay a moment later | A member is not ready while a peer contradicts it |
| Reading the code | An acknowledgement lost with its link was made up for only by the next entry, for which the leader might have no room | Heartbeats say how far the disk matches |
| Reading the code | A full disk at start-up looked like a damaged log. Three members on one disk would each have set theirs aside | The log is put back if an empty one fails too, and "lost" is marked on disk |
