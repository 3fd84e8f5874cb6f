# 137: What we take from inside Ratis, when a log may be reopened, and why a wiped member waits

A review raised three doubts by reading. Two were faults, and the third is a price that we keep.

## Reaching past Ratis's API

**Problem.** A blank segment was renamed over whatever name a Ratis object's `toString()` gave. Had that text changed, entries would
have been fsynced into a file that no start reads. The lookups by reflection checked names but not types, and ran in the background
when first needed. A sequencer started without complaint on a Ratis that lacked them, and failed afterwards.

**The name** now comes from the log's public state: a segment without entries begins at the index after the last one flushed.
Before the rename we check that a file of that name exists and holds only a header. If not, the log fails and the process stops with
the path in its message (`RaftFilesTest`). Nothing depends on a Ratis `toString()` any more.

**The lookups** are checked, with their types, before Ratis is given the log. So is the version, since we also rely on locks, names and a
format that no lookup can check. A difference ends the process with status 78 and a list of what differs. `RatisInternalsTest` starts a
sequencer on copies of Ratis with a field, a method or the version changed. All three started before.

We looked for one to give up, by reasoning only, and found none that costs nothing.

| What we reach | Why | Without it |
|---|---|---|
| The server's executor | Appends run on the calling thread | A vote could be judged on a log that lacks an append (`journal/010`) |
| The callback after an fsync | It sets the mark before anybody is answered, and wakes our thread | Ratis has no public event for the end of an fsync |
| The leader's `updateCommit` | It commits on our thread | One more wake-up for every order. The public method skips the leader's own bookkeeping, such as changes of membership |
| The open segment's channel, through three fields | Reused files, and no `stat` before each write | p99 at peak was 8.2 ms, not 5.8 (`journal/029`, `038`) |

## Reopening

**Problem.** Ratis shuts itself down when it is voted out, and we then open another server. Its `close` returns at once if closing has
already begun, so we repaired and reopened files that the old server was still writing. The new server tries for the directory's lock for 4 s.
After that we would have taken the healthy log for unusable, and set it aside. Ratis also lets go of the lock after 3 s whether or not
its log's thread has ended. `ReopeningTest` holds that thread, and saw a second server open beside it. We did not provoke the setting aside.

**Choice.** Closing waits until Ratis says that it has closed *and* its log's thread has ended. After 30 s the process stops instead, with the log
untouched. That limit also covers a deadlock that we found by reading and did not provoke: Ratis joins the thread that evicts its cache
while holding a lock that this thread may be waiting for.

## A wiped member fetches the whole stream before it counts

It takes a peer's checkpoint, fetches the retained stream up to it, forces both, and only then acknowledges entries. It fetched 10 million
records in 6.6 s (`journal/013`), so the default retention of a billion would take some eleven minutes. Meanwhile three sequencers
have no margin: if another stops, trading waits for it or for the end of the fetch.

| Option | Why not |
|---|---|
| Count from the checkpoint on, and fetch history behind | Operators are told that they may take the next member once this one is ready. Three replacements in a row could then leave acknowledged orders on no sequencer's disk |
| The same, but not ready until history is there | That is safe against an operator, but not against failures. Its acknowledgement would let the others compact entries, and the rejoin guard would count it as intact, while it held less than it vouched for. It also needs a stream that is written at both ends |
| Fetch less | Already possible: the fetch is bounded by retention |

Promise 1 is about a majority of disks, and once the Raft log is compacted the stream is the only copy on them. So a member that lacks the stream
has not caught up, which is what promise 7 asks before it counts. The cost is time with less margin, never an outage by itself, since the other two are a
majority throughout. Five sequencers keep a margin. `RejoinTest` checks that a wiped member comes back with the whole stream.
