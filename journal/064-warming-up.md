# 064: A replica rehearses before it serves

**Problem.** In the first second at peak, and after any restart, a backlog of seconds formed and outcomes broke the 2 s promise
(060, 082). Filling the books beforehand does not prevent it: the compiler leaves out every branch that it has not seen taken,
so the first cancel, match or login throws the compiled code away.

**Options** (reasoned).

| Option | Verdict |
|---|---|
| Class-data sharing | Helps loading, not compiling (033) |
| Call a scratch `Core` in a loop | Leaves out the tail, the certifier, the role and the sockets, which are most of a gateway's time |
| Stand-ins for `Network`, `Ingress` and `StreamTail` | Their call sites would be compiled for the wrong classes |
| A whole cluster in the process | Loads Ratis into every replica and fsyncs beside the real log |
| A second real replica, with a stand-in only *beyond the wires* | Chosen |

**Choice.** `WarmUp` starts the node's own role as another embedded node. `ScratchVenue` answers its batches over TCP, and puts
blocks and attestations into a relay's shared memory. The real client library trades, subscribes, floods, resends and logs in
again over loopback. Meanwhile the real replica loads, catches up and attests; only its role waits.

A load process rehearses too, with its real traders, on a scratch gateway of its own. A rehearsal on the venue under test would
have been simpler, and would have hidden the very cliff that the benchmark should show. Its effect has not been measured.

**Measured** once: a gateway on four cores at the lowest priority, on a machine with a load average of 37. The figures are each
thread's processor time, and include its idle polling.

| | Replica, µs a request | Desk, µs a response |
|---|---|---|
| First 0.6 s of a cold process | 12.1 | 68 |
| Second 0.6 s | 3.3 | 16 |
| Third and fourth | 2.3, 2.2 | 7, 6 |
| First 0.6 s of a *new* replica in that process | 2.3 | 6 |
| Two seconds later | 2.0 | 4 |

So the cliff is five- to elevenfold, and is gone for a replica that starts after 2.4 s of rehearsal. The second replica had the
same traffic as the rehearsal, which flatters it.

**Limits.** When nineteen nodes start at once on a busy machine, a gateway gets through 200,000 records but only 12,000 to
38,000 responses of its own, so part of its socket path has a full profile but is not yet compiled for good. TLS, liquidation,
the snapshotter's archive, relays and sequencers are not rehearsed.
