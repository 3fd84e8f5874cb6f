# 071: FIX message numbers come from the sequence

**Problem.** A FIX session numbers reports and heartbeats in one series, and an engine that sees a number too low stops for good.
A clearing firm must be able to continue at any replica, including one with an empty disk.

**Options** (reasoned).

| | Why not |
|---|---|
| Each replica keeps a FIX message store | Heartbeats make the replicas' numbers differ, and an empty disk has none |
| Reset at each Logon, and let the firm drop repeated ExecIDs | Not what stock engines do; the firm has no way to say where to resume |
| Leave room between reports, say 1,000 numbers each, and gap-fill it | A quiet session runs out of room, and a new replica cannot know how much of it was used |
| **Every number is a position in the core's clearing stream** | Chosen |

A fill takes the next number. For a Logon, Heartbeat or Logout the replica puts `ReserveClearingNumber` into the sequence with a
token of its own, and sends the message when that comes back certified. Anywhere else, and on any resend, that number is a gap fill.
The token matters for the Logon: a replica that is behind could otherwise use an old reservation, and so a number too low.

**What it costs.** A session message takes one trip through consensus, so there are none without a quorum. A refused Logon cannot be
given a reason, since a stranger gets no number. Clients can cause records, so each connection is held to 20 a second.

**Our own encoder.** QuickFIX/J's acceptor wants its own threads and message store, but we could have used its messages.
`experiments/feeds/run.sh`, warm, on a busy machine:

| | Time for a report | Garbage |
|---|---|---|
| QuickFIX/J 2.3.1 `Message.toString` | 2,500-2,800 ns | 6.7 KB |
| `FixWriter` | 490-580 ns | none |

100,000 executions a second are 200,000 reports: half a core and 1.3 GB/s of garbage, against a tenth of a core. Acceptor and
`DropCopyClient` together on one thread, over loopback and without the core, carried 430,000 to 760,000 reports a second.
QuickFIX/J stays as the judge, in `FeedsClusterTest`.

**Fuzzing.** Jazzer ran 175,000 conversations in 45 s against the risk, market data and drop copy ports, with and without a login,
and found nothing. Its hook for `Unsafe` throws inside Netty's queues, so `run.sh fuzz` turns that hook off.
