# 025: A returning replica has a snapshot taken for it

**Problem.** A fenced replica took 19 to 37 s to serve again at half the peak rate (084). We blamed the evidence, which it wrote first.

**The evidence was the smaller part.** It takes 6.4 s for a million orders, and is now written beside the rebuild; a second fence waits
for it, so there are never more than two cores in memory. But at 300,000 a second a fenced market data replica still took 16.3 s: 3.4 s
to fetch and load a snapshot, and 12.9 s to replay, though that snapshot was only 2.7 million records old. A replay at peak runs at
590,000 a second, and so gains only 290,000. From the oldest that a snapshot gets, 10 million, that would be nearly 40 s.

Little of that is ours to cut. On a real run's files (`experiments/stream-storage/Rejoin.java`, a busy machine) a load took 0.8 to 2.3 s,
of which 90% was the core building its rows and indexes. A replay took 1,040-1,070 ns a record, of which reading the files was 3%, and
1,130-1,200 when it retained responses.

| Option | |
|---|---|
| Snapshots four times as often | Each stops both snapshotters for 1.4 s. A third of a processor, always, for a rare event |
| Retain no output while far behind | 6-10% off the replay |
| The replica sequences a marker itself, and waits | It cannot tell whether one can be certified. Witnesses that the venue is waiting for would wait in vain |
| **It asks a snapshotter, which says no at once unless it is current** | |

**Choice.** The last, when the newest snapshot is over a quarter of the usual interval old. Askers share one snapshot, so a rolling
upgrade causes at most four times the usual number. A state so large that a snapshot takes over 4 s gains nothing, and loses those 4 s.

**Result,** one run at 300,000 a second, 8.4 million records after the last snapshot: a new one was certified after 1.4 s, loaded after
4.8 s, and the replica was live after **11.5 s**. A restarted replica takes the same way.

**What it costs.** The old core's memory is not given back until a full collection, so that process held 1.5 GB afterwards instead of 0.9.
And while the snapshotters are stopped they archive nothing, which a client of a fenced gateway would feel if it needed output that
had already left the other gateways' memory.

A replay of 150 million with no snapshot is unchanged. To finish in three minutes at peak it needs 880 ns a record from the core.
